"""All backends are busy, and a call of a function with EXECUTE times out while it waits; the query sent behind it gets 08006, and the session ends.

Control: the function has a plain INSERT.
"""

from rig import *


def case(site):
    server = site.postgres()
    body = "INSERT INTO t VALUES ($1)" if CONTROL else "EXECUTE format('INSERT INTO %I VALUES ($1)', 't') USING $1"
    server.sql("CREATE TABLE t (n int)", f"CREATE FUNCTION put(int) RETURNS void LANGUAGE plpgsql AS $$BEGIN {body}; END$$")
    node = site.proxy(server, "--max-backends", "8")
    client = node.wire()
    client.must("SELECT put(1)"), client.must("SET statement_timeout = 300")
    for holder in [node.wire() for _ in range(8)]:
        holder.send(Query("SELECT pg_sleep(2)"))
    time.sleep(0.5)
    client.send(Query("SELECT put(2)"), Query("SELECT 1"))
    first, second = client.read(), client.read()
    if first.code != "57014":
        raise RuntimeError(first)
    expect(second.ok, f"behind a timed-out call, SELECT 1 got {second}, and then the connection was {client.read(timeout=3).end}")


main(case)
