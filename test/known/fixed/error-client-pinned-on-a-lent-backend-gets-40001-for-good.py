"""Backends are lent. A client sets `default_text_search_config` to a configuration of its own, which pins it, and so it keeps a lent backend.
From then on each insert into a table with a domain gets 40001, and so does each look at pg_settings. Sending it again never helps,
so a driver or loop that retries on 40001 spins until the session ends. A prepared statement with 'now', or a granted setting, pins the same way.

Control: the configuration is a built-in one, which does not pin.
Found by a model testing rights and shared backends.
"""

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres(max_connections=25)
    server.sql(
        "CREATE ROLE app LOGIN; CREATE TEXT SEARCH CONFIGURATION shop (COPY = english)",
        "CREATE DOMAIN price AS int CHECK (VALUE > 0); CREATE TABLE items (p price); CREATE TABLE t (v int); GRANT ALL ON t, items TO app",
    )
    node = site.proxy(server)
    crowd = [node.wire(user="app", options=f"-c app.tenant={n}") for n in range(40)]
    for client in crowd * 3:
        for sql in ("BEGIN", "TABLE t", "COMMIT"):
            client.must(sql)
    for client in crowd:
        client.must("SELECT 2")
    assert node.count("pgcarpool_session_lent_leases_total"), "nothing was lent"

    client = crowd[0]
    client.must(f"SET default_text_search_config = '{'pg_catalog.simple' if CONTROL else 'public.shop'}'")
    codes = [client.execute("INSERT INTO items VALUES ($1)", 5).code for _ in range(5)]
    expect(codes == [None] * 5, f"valid inserts got {codes}")


main(case)
