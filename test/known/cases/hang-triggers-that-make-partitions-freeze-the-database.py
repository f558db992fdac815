"""One insert into one of twelve tables whose triggers make their own partitions gets no answer, and then nobody's new statement in that database does.

Each trigger is the classic one: a helper gives the child table's name, and if that is missing it runs CREATE TABLE %I and ALTER TABLE %I .. OWNER TO.
Directly the insert takes 10 ms. The node's proof takes 1 s with 3 such tables, 9 s with 6, and grows with up to the seventh power of their number.
No cancel, timeout or leaving of the client stops it, and a harmless SELECT of another table, by another client, waits for as long.
/readyz stays at 200, and neither drain-timeout nor a second SIGTERM ends the node.
Who meets it: plain use: partitioning by triggers, or other functions that run DDL on a name that comes from a function or a table.
Control: the triggers have no ALTER TABLE.
"""

from rig import CONTROL, Query, expect, main

TABLES = 12
ROUTE = """CREATE FUNCTION route_{n}() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE child text := child_name(TG_TABLE_NAME, NEW.region);
BEGIN
  IF to_regclass(quote_ident(child)) IS NULL THEN
    EXECUTE format('CREATE TABLE %I () INHERITS (log_{n})', child);
    {alter}
  END IF;
  EXECUTE format('INSERT INTO %I SELECT ($1).*', child) USING NEW;
  RETURN NULL;
END$$"""


def case(site):
    server = site.postgres()
    server.sql("CREATE FUNCTION child_name(parent name, region text) RETURNS text LANGUAGE sql AS $$SELECT parent || '_' || region$$")
    alter = "" if CONTROL else "EXECUTE format('ALTER TABLE %I OWNER TO postgres', child);"
    for n in range(TABLES):
        server.sql(
            f"CREATE TABLE log_{n} (region text, value int)",
            ROUTE.format(n=n, alter=alter),
            f"CREATE TRIGGER route BEFORE INSERT ON log_{n} FOR EACH ROW EXECUTE FUNCTION route_{n}()",
        )
    server.sql("CREATE TABLE account (id int)", "CREATE TABLE invoice (id int)", "INSERT INTO log_0 VALUES ('eu', 1)")
    node = site.proxy(server)
    writer, bystander = node.wire(), node.wire()
    bystander.must("SELECT * FROM account")
    insert = writer.send(Query("INSERT INTO log_0 VALUES ('eu', 2)")).read(timeout=15)
    writer.cancel()
    writer.close()
    other = bystander.query("SELECT * FROM invoice", timeout=20)
    expect(insert.ok and other.ok, f"after 15 s the insert had: {insert}. Its client left, and 20 s later another's SELECT had: {other}")


main(case)
