"""An upsert uses one parameter twice: VALUES ($1, $2) ON CONFLICT .. DO UPDATE SET password = $2. A BEFORE trigger hashes that column.
Directly the update stores the hash of $2. Through a node it stores the hash of the hash, and confirms it, so the password is lost. With a
trigger that only runs on INSERT, the update stores that trigger's value and drops the client's.

Who meets it: plain use; one client is enough. Repeating the parameter is common, and with such a trigger it is the only right way, since
EXCLUDED holds what the trigger has made of the row.
Control: the value is sent a second time, as a parameter of its own.
"""

from rig import CONTROL, expect, main

AGAIN = "$3" if CONTROL else "$2"
UPSERTS = {
    "account": f"INSERT INTO account (id, password) VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET password = {AGAIN} RETURNING password",
    "ticket": f"INSERT INTO ticket (id, state) VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET state = {AGAIN} RETURNING state",
}


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE account (id int PRIMARY KEY, password text)",
        "CREATE FUNCTION hashed() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.password := md5(NEW.password); RETURN NEW; END'",
        "CREATE TRIGGER hashed BEFORE INSERT OR UPDATE ON account FOR EACH ROW EXECUTE FUNCTION hashed()",
        "CREATE TABLE ticket (id int PRIMARY KEY, state text)",
        "CREATE FUNCTION opened() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.state := 'open'; RETURN NEW; END$$",
        "CREATE TRIGGER opened BEFORE INSERT ON ticket FOR EACH ROW EXECUTE FUNCTION opened()",
    )
    node = site.proxy(server)

    def stored(endpoint, table, key):
        client = endpoint.wire()
        for value in ("first", "second"):
            reply = client.execute(UPSERTS[table], key, *[value] * (2 if CONTROL else 1))
            assert reply.ok, reply
        return reply.rows[0][0], server.sql(f"SELECT * FROM {table} WHERE id = {key}")[0][1]

    answers = [(table, stored(server, table, 1), stored(node, table, 2)) for table in UPSERTS]
    assert 'pgcarpool_inserts_total{outcome="merged"} 0\n' not in node.get("/metrics")[1], "nothing merged"
    wrong = [f"{table}: direct {direct}, through the proxy {proxied}" for table, direct, proxied in answers if direct != proxied]
    expect(not wrong, f"returned and stored after an update to 'second', {'; '.join(wrong)}")


main(case)
