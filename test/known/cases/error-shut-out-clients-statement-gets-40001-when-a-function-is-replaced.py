"""The server refuses a role's logins, as after a change of password. A client whose startup parameters have no backend left borrows one.
Its insert gets 40001 if a function is replaced meanwhile.

Control: the function stays.
"""

from rig import CONTROL, Query, expect, main, until

HELPER = "CREATE OR REPLACE FUNCTION helper() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN {}; END'"
SCHEMA = f"""CREATE ROLE app LOGIN; CREATE TABLE notes (n int); CREATE TABLE gate (); GRANT ALL ON notes, gate TO app; {HELPER.format(1)};
CREATE FUNCTION gated() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM FROM gate; NEW.n := helper(); RETURN NEW; END$$;
CREATE TRIGGER gated BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION gated()"""


def case(site):
    server = site.postgres()
    server.sql(SCHEMA)
    node, gate = site.proxy(server, "--max-backends=12"), server.wire()
    *_, client = [node.wire(user="app", search_path=f"t{n},public") for n in range(12)]
    server.sql("REVOKE CONNECT ON DATABASE postgres FROM PUBLIC")
    gate.must("BEGIN; LOCK gate")
    client.send(Query("INSERT INTO notes SELECT generate_series(1, 1)"))
    assert until(lambda: server.sql("SELECT FROM pg_locks WHERE NOT granted AND relation = 'gate'::regclass"), 60)
    server.sql("SELECT" if CONTROL else HELPER.format(2))
    gate.must("COMMIT")
    reply = client.read()
    expect(reply.ok, f"the insert got {reply}")


main(case)
