"""Each transaction with SET LOCAL ROLE closes its backend, if it uses a domain whose check calls a SQL function that PUBLIC may not execute.

Control: no SET LOCAL ROLE.
"""

from rig import CONTROL, expect, main

TIMES = 40


def case(site):
    server = site.postgres(log_connections="on")
    server.sql("CREATE ROLE app LOGIN; CREATE ROLE web ROLE app; CREATE EXTENSION citext")
    bodies = {"revoked": "$1 ~ '@'"}
    for name, body in bodies.items():
        server.sql(
            f"CREATE FUNCTION is_{name}(text) RETURNS bool IMMUTABLE LANGUAGE sql AS $$SELECT {body}$$",
            f"CREATE DOMAIN mail_{name} text CHECK (is_{name}(VALUE)); CREATE TABLE {name} (a mail_{name}); GRANT ALL ON {name} TO web",
        )
    server.sql("REVOKE ALL ON FUNCTION is_revoked FROM PUBLIC; GRANT EXECUTE ON FUNCTION is_revoked TO web")
    client, opened = site.proxy(server).wire(user="app"), {}
    for name in bodies:
        before = server.log().count("authorized: user=app")
        for _ in range(TIMES):
            for sql in ("BEGIN", "SELECT 1" if CONTROL else "SET LOCAL ROLE web", f"INSERT INTO {name} VALUES ('a@b')", "COMMIT"):
                client.must(sql)
        opened[name] = server.log().count("authorized: user=app") - before
    expect(max(opened.values()) < TIMES // 2, f"{TIMES} transactions of one client opened so many backends: {opened}")


main(case)
