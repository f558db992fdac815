"""The database hides its roles (REVOKE SELECT ON pg_roles FROM PUBLIC). A SECURITY DEFINER function's owner then leaves the group
that may use a schema. A client that takes the function's branch into that schema for the first time still reads the salary there, and stores it,
by the plan that another client has left on the flush's backend. Directly it gets 42501. That is so on 15 to 18, for up to a second.

Control: the catalog stays open.
Found by a model testing rights and shared backends.
"""

from rig import CONTROL, expect, main

CALL = "SELECT report($1)"


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE ROLE staff; CREATE ROLE reporter; CREATE ROLE app LOGIN",
        "CREATE SCHEMA hr; GRANT USAGE ON SCHEMA hr TO staff",
        "CREATE TABLE hr.pay (id int PRIMARY KEY, salary int); INSERT INTO hr.pay VALUES (1, 90000)",
        "CREATE TABLE reports (salary int); GRANT ALL ON reports, hr.pay TO reporter",
        """CREATE FUNCTION report(with_pay bool) RETURNS int SECURITY DEFINER LANGUAGE plpgsql AS $$DECLARE n int; BEGIN
           IF with_pay THEN SELECT salary INTO n FROM hr.pay WHERE id = 1; END IF; INSERT INTO reports VALUES (n); RETURN n; END$$""",
        "ALTER FUNCTION report OWNER TO reporter",
        "SELECT" if CONTROL else "REVOKE SELECT ON pg_roles FROM PUBLIC",
    )
    node = site.proxy(server)
    for _ in range(5):  # the node drops such plans each second, which may fall in between
        server.sql("GRANT staff TO reporter")
        direct, proxied, other = server.wire(user="app"), node.wire(user="app"), node.wire(user="app")
        for client, value in ((direct, "f"), (proxied, "f"), (other, "t")):
            for _ in range(8):
                assert client.execute(CALL, value).ok
        server.sql("REVOKE staff FROM reporter")
        right, got = direct.execute(CALL, "t").gist, proxied.execute(CALL, "t").gist
        expect(right == got, f"after the REVOKE: direct {right}, through the proxy {got}")
    merged = node.count('pgcarpool_inserts_total{outcome="merged"}')
    assert merged or not CONTROL, "nothing merged"  # where the roles are hidden, the call may pass through
    return f"{merged:.0f} calls were merged"


main(case)
