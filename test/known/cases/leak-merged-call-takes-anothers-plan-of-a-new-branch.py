"""A client has called a function, but not the branch of it that reads a schema. Its role then loses that schema. Directly its first use of the
branch gets 42501. Through a node it can, for up to a second, run the plan that another client of the role has made.
Who meets it: contrived. A client that had taken the branch before keeps its access directly too.
Control: no other client takes the branch.
Shows by chance.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE ROLE staff; CREATE ROLE app LOGIN IN ROLE staff; CREATE SCHEMA hr; GRANT USAGE ON SCHEMA hr TO staff",
        "CREATE TABLE hr.pay (id int PRIMARY KEY, salary int); CREATE TABLE note (salary int); GRANT ALL ON hr.pay, note TO PUBLIC",
        "CREATE FUNCTION add(paid bool) RETURNS void LANGUAGE plpgsql AS "
        "'DECLARE s int; BEGIN IF paid THEN SELECT salary INTO s FROM hr.pay WHERE id = 1; END IF; INSERT INTO note VALUES (s); END'",
    )
    node = site.proxy(server)
    direct, proxied, other = server.wire(user="app"), node.wire(user="app"), node.wire(user="app")
    for client in [direct, proxied] * 3:
        client.must("SELECT add(false)")
    other.must(f"SELECT add({not CONTROL})")
    server.sql("REVOKE staff FROM app")
    same(direct.query("SELECT add(true)").code, proxied.query("SELECT add(true)").code, "the error")


main(case)
