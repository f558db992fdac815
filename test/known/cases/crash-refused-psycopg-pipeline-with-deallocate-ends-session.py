"""A psycopg 3.2 pipeline gets no backend; if the driver has evicted a statement in it, the session ends behind the 53300.

Control: the pipeline has no DEALLOCATE.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main


def run(sql):
    return Parse(sql) + Bind() + Execute()


def case(site):
    node = site.proxy(site.postgres(), "--max-backends", 4, "--backend-wait", "500ms")
    client = node.wire()
    assert client.send(Parse("SELECT 3", "_pg3_0"), SYNC).read().ok
    others = [node.wire() for _ in range(4)]
    for other in others:
        other.query("BEGIN; SELECT 2")
    client.send(run("SELECT 2"), run("SELECT 4" if CONTROL else "DEALLOCATE _pg3_0"), SYNC, SYNC)
    assert client.read().code == "53300"
    client.read()
    others[0].must("COMMIT")
    reply = client.query("SELECT 2")
    expect(reply.ok, f"the next statement got {reply!r}")


main(case)
