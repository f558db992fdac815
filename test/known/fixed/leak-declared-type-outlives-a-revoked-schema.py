"""A trigger declares a variable by a column of a schema that the role then loses. Directly a new client's insert gets 42501. Through a node it succeeds,
on a backend that has compiled the function for another client of the role. No row of that schema is read.

Control: no other client runs the trigger.
"""

from rig import CONTROL, main, same

INSERT = "INSERT INTO t VALUES (1)"


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE ROLE app LOGIN; CREATE SCHEMA hr; GRANT USAGE ON SCHEMA hr TO app; CREATE TABLE hr.pay (v int); CREATE TABLE t (v int); GRANT ALL ON t TO app",
        "CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'DECLARE x hr.pay.v%TYPE; BEGIN RETURN NEW; END'",
        "CREATE TRIGGER f BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION f()",
    )
    node = site.proxy(server)
    for _ in range(0 if CONTROL else 3):
        node.sql(INSERT, user="app")
    server.sql("REVOKE USAGE ON SCHEMA hr FROM app")
    same(*(end.wire(user="app").query(INSERT).code for end in (server, node)), "the error")


main(case)
