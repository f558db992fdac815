"""A lone node with two upstreams on one server takes itself for another node, and refuses every pg_cancel_backend with 0A000.

Such a section gives batch jobs a budget and a pause of their own. upstreams.md also suggests a section for each standby, beside
one that lists them all. The error says that "another node may have the same node-id", and its hint, to restart one, cannot help.
pg_terminate_backend is the same. The statement runs on. While it has no client, the node also keeps drawing new numbers.

Who meets it: plain use.
Control: the section leads to another server.
"""

from rig import CONTROL, Query, expect, main, until

NUMBERS = "SELECT split_part(application_name, ' ', 3) FROM pg_stat_activity WHERE application_name LIKE 'pgcarpool node %'"


def case(site):
    server = site.postgres()
    batch = site.postgres() if CONTROL else server
    section = f'[upstreams.batch]\nupstream = "{batch.url()}"\ndatabases = ["batch=postgres"]\nmax-backends = 6\n'
    node = site.proxy(server, "--config", site.write("node.toml", section))
    until(lambda: all(node.get(f"/readyz/{name}")[0] == 200 for name in ("default", "batch")))
    victim = node.wire()
    number = str(int.from_bytes(victim.key[:4], "big") >> 22)
    until(lambda: set(server.sql(NUMBERS)) == {(number,)}, 5)  # the node's next census

    for caller in [node.wire()] + ([] if CONTROL else [node.wire(database="batch")]):
        victim.send(Query("SELECT pg_sleep(60)"))
        until(lambda: server.sql("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'"))
        reply = caller.query(f"SELECT pg_cancel_backend({int.from_bytes(victim.key[:4], 'big')})")
        expect(reply.ok and victim.read().code == "57014", f"the only node answers {reply}")


main(case)
