"""A function's UNLISTEN in a transaction, or its DEALLOCATE before an error, has no effect: notifications go on, and PREPARE gets 42P05.

Control: the client sends UNLISTEN and DEALLOCATE itself.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE FUNCTION stop() RETURNS void LANGUAGE plpgsql AS 'BEGIN UNLISTEN news; END'",
        "CREATE FUNCTION forget() RETURNS void LANGUAGE plpgsql AS 'BEGIN DEALLOCATE q; END'",
    )
    node = site.proxy(server)

    def channels_heard(client):
        for statement in "LISTEN news", "LISTEN last", "BEGIN", "UNLISTEN news" if CONTROL else "SELECT stop()", "COMMIT":
            client.must(statement)
        server.sql("NOTIFY news", "NOTIFY last")
        heard = []
        while "last" not in heard:
            heard.append(client.read("A").notifications[0][0])
        return heard

    def prepare_again(client):
        for statement in "PREPARE q AS SELECT 2", "BEGIN", "DEALLOCATE q" if CONTROL else "SELECT forget()":
            client.must(statement)
        client.query("SELECT 1 / 0")
        client.must("ROLLBACK")
        return client.query("PREPARE q AS SELECT 3").code

    plays = channels_heard, prepare_again
    direct = {play.__name__: play(server.wire()) for play in plays}
    if direct != {"channels_heard": ["last"], "prepare_again": None}:
        raise RuntimeError(direct)
    same(direct, {play.__name__: play(node.wire()) for play in plays})


main(case)
