"""With 10 backends, readers of a locked table take all that statements may have. The role's transaction on another table gets 53300.

Control: the budget is 16, which has a kept place to lend.
"""

from rig import CONTROL, Query, expect, main, until

PLACES = 12 if CONTROL else 7


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE locked (v int); CREATE TABLE free (v int)")
    node = site.proxy(server, "--max-backends", 16 if CONTROL else 10, "--backend-wait", "5s")
    migration, bystander, crowd = server.wire(), node.wire(), [node.wire() for _ in range(PLACES)]
    migration.must("BEGIN; LOCK locked")
    for n, client in enumerate(crowd):
        client.send(Query("TABLE locked"))
        assert until(lambda n=n: len(server.sql("SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock'")) > n, 60)
    reply = bystander.query("BEGIN; TABLE free; COMMIT")
    expect(reply.ok, f"the transaction got {reply}")


main(case)
