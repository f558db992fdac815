"""All backends are busy, and a call of a function whose EXECUTE is proved plain times out while it waits. The query behind it runs."""

from rig import Query, main, same


def case(site):
    server = site.postgres()
    body = "EXECUTE format('INSERT INTO %I VALUES ($1)', 't') USING $1"
    server.sql("CREATE TABLE t (n int)", f"CREATE FUNCTION put(int) RETURNS void LANGUAGE plpgsql AS $$BEGIN {body}; END$$")
    node = site.proxy(server, "--max-backends", 8, "--backend-wait", "2s")
    node.sql("SELECT put(1)")
    client, holders = node.wire(statement_timeout="300"), [node.wire() for _ in range(8)]
    assert not all(holder.query("BEGIN; SELECT 2").ok for holder in holders)
    client.send(Query("SELECT put(2)"), Query("SELECT 1"))
    same([([], [], ["57014"], "I"), ([("1",)], ["SELECT 1"], [], "I")], [client.read().gist for _ in range(2)])


main(case)
