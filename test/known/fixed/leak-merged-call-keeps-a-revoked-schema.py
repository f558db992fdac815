"""A role is taken out of the group that may use a schema, and execute a function. A client that logs in afterwards still reads that schema's
table through a merged call, and still runs the function in a merged update. Directly both get 42501, and so they do if they pass through.
It lasts for as long as the flush's backend keeps its plans.

Who meets it: plain use, on every version, where a schema's USAGE is the gate and comes by a group, while the tables' rights come otherwise.
Control: merging is disabled at the console.
"""

from rig import CONTROL, expect, main

STATEMENTS = ["SELECT note_salary(1)", "UPDATE note SET salary = raised(id) WHERE id = 1"]


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE ROLE staff",
        "CREATE ROLE app LOGIN IN ROLE staff",
        "CREATE SCHEMA hr",
        "GRANT USAGE ON SCHEMA hr TO staff",
        "CREATE TABLE hr.employee (id int PRIMARY KEY, salary int)",
        "INSERT INTO hr.employee VALUES (1, 90000)",
        "CREATE TABLE note (id serial PRIMARY KEY, salary int)",
        "GRANT ALL ON hr.employee, note, note_id_seq TO PUBLIC",
        "CREATE FUNCTION note_salary(e int) RETURNS int LANGUAGE plpgsql AS "
        "'DECLARE s int; BEGIN SELECT salary INTO s FROM hr.employee WHERE id = e; INSERT INTO note (salary) VALUES (s); RETURN s; END'",
        "CREATE FUNCTION raised(s int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT s + 1000'",
        "REVOKE EXECUTE ON FUNCTION raised FROM PUBLIC",
        "GRANT EXECUTE ON FUNCTION raised TO staff",
    )
    node = site.proxy(server)
    if CONTROL:
        node.console("DISABLE MERGING")
    old = node.wire(user="app")
    for _ in range(10):
        for statement in STATEMENTS:
            old.must(statement)

    server.sql("REVOKE staff FROM app")
    direct, proxied = server.wire(user="app"), node.wire(user="app")
    answers = [(statement, direct.query(statement).gist, proxied.query(statement).gist) for statement in STATEMENTS]
    wrong = [f"{statement}: direct {right}, through the proxy {got}" for statement, right, got in answers if right != got]
    expect(not wrong, f"for a client that logged in after the REVOKE, {'; '.join(wrong)}")


main(case)
