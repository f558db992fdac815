"""A tenant's schema has two hyphens in its name, as in acme--eu or any punycode name. Nothing in it is proved, yet all counts as plain.

So with synchronous_commit=off its acknowledged rows get no barrier and a crash loses them. Also, the setting that its function makes
stays on the backend for the next client, and so does its sequence's value, while its own lastval() is an older row's.

Who meets it: plain use, with an uncommon name. It takes over eight schemas with the same tables, and a path that is given without
double quotes, by set_config or in `options`, which the server takes. The loss also takes synchronous_commit=off and a crash.
Control: the schema is called acme_eu.
"""

from rig import CONTROL, expect, main

TENANT = "acme_eu" if CONTROL else "acme--eu"


def case(site):
    server = site.postgres(wal_writer_delay="10s", autovacuum="off")
    for schema in [TENANT, *(f"tenant{n}" for n in range(9))]:
        server.sql(
            f'CREATE SCHEMA "{schema}"',
            f'CREATE TABLE "{schema}".orders (id serial PRIMARY KEY, item text)',
            f"""CREATE FUNCTION "{schema}".sign_in(who text) RETURNS text LANGUAGE sql AS $$SELECT set_config('app.who', who, false)$$""",
        )
    node = site.proxy(server)
    login = {"options": f"-c search_path={TENANT} -c app.who=nobody -c synchronous_commit=off"}
    wrong = set()

    def order(client):
        client.must("BEGIN")
        [(made,)] = client.must("INSERT INTO orders (item) VALUES ('tea') RETURNING id")
        client.must("COMMIT")
        return made

    buyer = node.wire(**login)
    for _ in range(10):
        made, other = order(buyer), node.wire(**login)
        if other.query("SELECT lastval()").rows:
            wrong.add("a client that has drawn nothing got another's lastval()")
        if buyer.query("SELECT lastval()").rows != [(made,)]:
            wrong.add("lastval() is not the ID of the client's last row")
        other.close()
    for _ in range(10):
        admin, other = node.wire(**login), node.wire(**login)
        for who in ("nobody", "nobody", "admin"):  # a backend's first call is swept
            admin.must(f"SELECT sign_in('{who}')")
        if other.must("SHOW app.who") != [("nobody",)]:
            wrong.add("a client that has not signed in got another's app.who")
        admin.close()
        other.close()

    acknowledged = [order(buyer) for _ in range(10)]
    server.stop("immediate")
    kept = {row[0] for row in server.start().sql(f'SELECT id FROM "{TENANT}".orders')}
    if lost := [made for made in acknowledged if made not in kept]:
        wrong.add(f"{len(lost)} of the last 10 acknowledged rows are gone after a crash")
    expect(not wrong, "; ".join(sorted(wrong)))


main(case)
