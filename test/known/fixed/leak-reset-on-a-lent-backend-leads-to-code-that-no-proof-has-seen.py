"""Tenants log in with a `search_path` each, have a function of the same name each, and borrow backends. One has run `SET search_path = shared`.
In a later transaction it reads there, sends `SET LOCAL search_path TO DEFAULT`, and calls its own function, which does `SET ROLE auditor`.
The node proves that call in `shared` and `public` only, finds no such function, and takes it for plain. So the role stays on the backend:
other tenants' clients then run as `auditor`, and read what only that may. No DDL is needed. (A backend's very first call is swept.)

Control: the client spells its path in place of DEFAULT.
Found by a model testing rights and shared backends.
"""

from rig import CONTROL, expect, main

TENANTS = [f"tenant_{n}" for n in range(40)]


def case(site):
    server = site.postgres(max_connections=25)
    server.sql(
        "CREATE ROLE auditor; CREATE ROLE app LOGIN NOINHERIT IN ROLE auditor",
        "CREATE SCHEMA shared AUTHORIZATION app; CREATE TABLE shared.rates AS SELECT 1 AS rate; GRANT SELECT ON shared.rates TO app",
        "CREATE TABLE salaries AS SELECT 90000 AS salary; GRANT SELECT ON salaries TO auditor",
        *(
            f"CREATE SCHEMA {t} AUTHORIZATION app; CREATE FUNCTION {t}.begin_audit() RETURNS void LANGUAGE plpgsql AS 'BEGIN SET ROLE auditor; END'"
            for t in TENANTS
        ),
    )
    node = site.proxy(server)
    crowd = [node.wire(user="app", options=f"-c search_path={tenant}") for tenant in TENANTS]

    def transaction(client, *statements):
        return [client.query(sql) for sql in ("BEGIN", *statements, "COMMIT")][-2]

    for client in crowd * 3:
        assert transaction(client, "SELECT FROM shared.rates").ok
    for client in crowd:
        client.must("SELECT 2")
    assert node.count("pgcarpool_session_lent_leases_total"), "nothing was lent"

    auditing, home = crowd[0], TENANTS[0] if CONTROL else "DEFAULT"
    auditing.must("SET search_path = shared")
    for _ in range(8):
        reply = transaction(auditing, "SELECT rate FROM rates", f"SET LOCAL search_path TO {home}", "SELECT begin_audit()")
        assert reply.ok, reply
        for other in crowd[10:14]:
            seen = transaction(other, "SELECT current_user, salary FROM public.salaries")
            expect(seen.code == "42501", f"another tenant, which has set no role and directly gets 42501, got {seen}")
        auditing.must("SET ROLE NONE")


main(case)
