"""A client under role-map sends a statement while the server restarts in a pause. It gets 57P03 at once, since its membership cannot be checked.

Other clients' statements wait. Control: the role is not mapped.
"""

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN", "CREATE ROLE pod LOGIN IN ROLE app")
    node = site.proxy(server, *[] if CONTROL else ["--role-map=pod=app"])
    client = node.wire("pod")
    assert client.must("SELECT current_user") == [("pod" if CONTROL else "app",)]
    console = node.wire(database="pgcarpool")
    console.must("PAUSE")
    server.stop()
    assert until(lambda: "cannot reach" in node.log(), 60)
    early = client.send(Query("SELECT count(*) FROM pg_class")).read(timeout=1.5)
    expect(early.end == "silent", f"it did not wait, but got {early}")
    server.start()
    console.must("RESUME")
    reply = client.read(timeout=60)
    expect(reply.ok, f"after the restart it got {reply}")


main(case)
