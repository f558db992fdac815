"""A slow proof in one database stops the inserts of another upstream's clients, which share nothing with it. /readyz stays at 200.

Busy inserters of all databases are docked: a few goroutines serve them all. While a proof in one database holds that database's lock, one docked client there
calls a function. The goroutine that serves it waits for the lock, and no further one is started until more than eight clients wait. So a plain insert
into another cluster gets no answer for as long as the proof lasts. The slow proof here is that of stress/hang-triggers-that-make-partitions-freeze-the-database; any will do.

Who meets it: plain use, on a busy node, wherever a proof takes long.
Control: no docked client of the slow database calls a function.
Shows by chance.
"""

import signal

from rig import CONTROL, Query, expect, main, until

TABLES, CLIENTS = 12, 64
ROUTE = """CREATE FUNCTION route_{n}() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE child text := child_name(TG_TABLE_NAME, NEW.region);
BEGIN
  IF to_regclass(quote_ident(child)) IS NULL THEN
    EXECUTE format('CREATE TABLE %I () INHERITS (log_{n})', child);
    EXECUTE format('ALTER TABLE %I OWNER TO postgres', child);
  END IF;
  EXECUTE format('INSERT INTO %I SELECT ($1).*', child) USING NEW;
  RETURN NULL;
END$$"""
INSERT = "INSERT INTO events VALUES (1)"


def case(site):
    slow, other = site.postgres(), site.postgres()
    slow.sql("CREATE FUNCTION child_name(parent name, region text) RETURNS text LANGUAGE sql AS $$SELECT parent || '_' || region$$")
    for n in range(TABLES):
        slow.sql(
            f"CREATE TABLE log_{n} (region text, value int)",
            ROUTE.format(n=n),
            f"CREATE TRIGGER route BEFORE INSERT ON log_{n} FOR EACH ROW EXECUTE FUNCTION route_{n}()",
        )
    slow.sql(
        "CREATE TABLE events (n int)",
        "CREATE TABLE invoice (id int)",
        "CREATE FUNCTION note(int) RETURNS void LANGUAGE sql AS 'INSERT INTO events VALUES ($1)'",
    )
    other.sql("CREATE TABLE events (n int)")
    config = site.write("node.toml", f'[upstreams.billing]\nupstream = "{other.url()}"\ndatabases = ["billing=postgres"]\n')
    node = site.proxy(slow, "--config", config)
    until(lambda: node.get("/readyz/billing")[0] == 200)

    here, there = [node.wire() for _ in range(CLIENTS)], [node.wire(database="billing") for _ in range(CLIENTS)]
    writer, reader = node.wire(), node.wire()
    for crowd in (here, there):
        for _ in range(50):
            node.signal(signal.SIGSTOP)  # so that the rows arrive together, as on a busy node
            for client in crowd:
                client.send(Query(INSERT))
            node.signal(signal.SIGCONT)
            if not all(client.read().ok for client in crowd):
                raise RuntimeError("an insert failed")

    if writer.query("INSERT INTO log_0 VALUES ('eu', 2)", timeout=3).ok or reader.query("SELECT * FROM invoice", timeout=2).ok:
        return "the proof is no longer slow, or holds no lock"
    if not CONTROL:
        here[-1].query("SELECT note(1)", timeout=1)
    reply = there[-1].query(INSERT, timeout=15)
    expect(reply.ok, f"after 15 s an insert into the other cluster had: {reply}; /readyz/billing gives {node.get('/readyz/billing')[0]}")


main(case)
