"""A role is taken out of the group that a row security policy admits. A client that logs in afterwards still reads the hidden row
through a merged look-up, and still writes the closed table through a merged call. Directly the first gets no row and the second 42501.
It lasts for as long as the flush's backend keeps its plans.

Who meets it: plain use, on a server that does not itself drop plans when a role changes: 16.14 and 17.10 were tried, and show it. 15.20,
18.6 and 19.0 drop them, and the case skips those. Run it with PGBIN on such a server. Losing BYPASSRLS does the same.
Control: the policies are on the statement's own table, which the node does watch.
"""

from rig import CONTROL, Skip, expect, main

LOOK_UP = "INSERT INTO report (salary) SELECT salary FROM employee WHERE id = 1 RETURNING salary"
CALL = "SELECT pay(1)"
STATEMENTS = ["INSERT INTO payment VALUES (1)"] if CONTROL else [LOOK_UP, CALL]


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE ROLE staff",
        "CREATE ROLE app LOGIN IN ROLE staff",
        "CREATE TABLE employee (id int PRIMARY KEY, salary int)",
        "INSERT INTO employee VALUES (1, 90000)",
        "CREATE TABLE payment (employee int)",
        "CREATE TABLE report (salary int)",
        "GRANT SELECT, INSERT ON employee, payment, report TO app",
        *(f"ALTER TABLE {table} ENABLE ROW LEVEL SECURITY; CREATE POLICY staff ON {table} TO staff USING (true)" for table in ("employee", "payment")),
        "CREATE FUNCTION pay(e int) RETURNS int LANGUAGE plpgsql AS 'BEGIN INSERT INTO payment VALUES (e); RETURN e; END'",
    )
    node = site.proxy(server)
    old, witness = node.wire(user="app"), server.wire(user="app")
    for _ in range(10):
        for statement in STATEMENTS:
            old.must(statement)
        witness.must(CALL)
    assert 'pgcarpool_inserts_total{outcome="merged"} 0\n' not in node.get("/metrics")[1], "nothing merged"

    server.sql("REVOKE staff FROM app")
    if not witness.query(CALL).ok:
        raise Skip("this server drops its plans when a role changes")
    direct, proxied = server.wire(user="app"), node.wire(user="app")
    answers = [(statement, direct.query(statement).gist, proxied.query(statement).gist) for statement in STATEMENTS]
    wrong = [f"{statement}: direct {right}, through the proxy {got}" for statement, right, got in answers if right != got]
    expect(not wrong, f"for a client that logged in after the REVOKE, {'; '.join(wrong)}")


main(case)
