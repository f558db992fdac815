"""A statement that only logs pg_backend_pid() costs no backend, if the operator has vouched for that function.

Control: a constant in its place.
"""

from rig import CONTROL, expect, main

FORMS = (
    "SELECT log_event({}, 'x')",
    "SELECT count(*) FROM log WHERE pid = (SELECT {})",
    "WITH me AS (SELECT {} AS pid) INSERT INTO log SELECT pid FROM me",
)


def case(site):
    server = site.postgres(log_connections="on")
    server.sql("CREATE TABLE log (pid int, what text)", "CREATE FUNCTION log_event(int, text) RETURNS void LANGUAGE sql AS 'INSERT INTO log VALUES ($1, $2)'")
    node = site.proxy(server, "--max-backends", 24, "--plain-functions", "pg_backend_pid")
    clients, logins = [node.wire() for _ in range(30)], []
    for form in FORMS:
        before = server.log().count("connection authorized")
        for client in clients:
            client.must(form.format(7 if CONTROL else "pg_backend_pid()"))
        logins.append(server.log().count("connection authorized") - before)
    expect(max(logins) < 15, f"new server connections for 30 statements of each form: {logins}")


main(case)
