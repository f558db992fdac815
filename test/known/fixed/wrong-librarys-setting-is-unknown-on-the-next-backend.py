"""A client has loaded a library that the node does not know, here by a foreign table. On its next backend, that library's settings do not exist.

Control: the library is preloaded.
"""

from rig import CONTROL, Skip, main, same


def play(endpoint):
    client, others = endpoint.wire(), [endpoint.wire() for _ in range(3)]
    client.must("TABLE far")
    client.must(";")  # answered once the backend is free again
    for other in others:
        other.must("BEGIN; SELECT 2")
    return client.query("SHOW postgres_fdw.application_name").gist


def case(site):
    server = site.postgres(session_preload_libraries="postgres_fdw" if CONTROL else "")
    if not server.sql("SELECT FROM pg_available_extensions WHERE name = 'postgres_fdw'"):
        raise Skip("needs postgres_fdw")
    server.sql(
        "CREATE EXTENSION postgres_fdw; CREATE TABLE near (n int)",
        f"CREATE SERVER own FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '{server.port}')",
        "CREATE USER MAPPING FOR postgres SERVER own; CREATE FOREIGN TABLE far (n int) SERVER own OPTIONS (table_name 'near')",
    )
    same(play(server), play(site.proxy(server)))


main(case)
