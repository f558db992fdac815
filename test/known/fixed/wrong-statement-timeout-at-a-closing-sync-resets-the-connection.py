"""A client with a short statement_timeout fetches a result by Flush and then sends Sync, while another holds 100,000 locks.

Control: nobody holds locks.
"""

from rig import CONTROL, FLUSH, SYNC, Bind, Execute, Parse, main, same


def case(site):
    server = site.postgres(max_locks_per_transaction=1024)
    server.sql("CREATE TABLE t (n int)", "CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'")
    clients = [end.wire() for end in (server, site.proxy(server))]
    for client in clients:
        client.must("SET statement_timeout = 50")
    holder = server.wire()
    holder.must(f"SELECT count(pg_advisory_lock(n)) FROM generate_series(1, {0 if CONTROL else 100000}) n")
    seen = []
    for client in clients:
        client.send(Parse("SELECT f() FROM t"), Bind(), Execute(), FLUSH).read("CE")
        seen.append(client.send(SYNC).read().gist)
    same(*seen)


main(case)
