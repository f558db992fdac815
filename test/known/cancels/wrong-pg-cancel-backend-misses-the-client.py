"""pg_cancel_backend or pg_terminate_backend with the process ID given at login does nothing, and the insert commits later.

Control: the insert is stopped by the protocol's cancel request.
"""

from rig import CONTROL, Query, expect, main


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE job (id int PRIMARY KEY)")
    node = site.proxy(server)

    def play(endpoint, function):
        server.sql("TRUNCATE job")
        rival, client = server.wire(), endpoint.wire()
        rival.must("BEGIN; INSERT INTO job VALUES (1)")
        if client.send(Query("INSERT INTO job VALUES (1)")).read(timeout=1).end != "silent":
            raise RuntimeError("the insert did not wait for its rival")
        if CONTROL:
            client.cancel()
        else:
            endpoint.wire().execute(f"SELECT {function}($1)", int.from_bytes(client.key[:4], "big"))
        stopped = client.read(timeout=3).code is not None
        rival.must("ROLLBACK")
        if not stopped:
            client.read()
        return "stopped" if stopped else "not stopped", f"{server.value('SELECT count(*) FROM job')} stored"

    wrong = []
    for function in ("pg_cancel_backend", "pg_terminate_backend"):
        if (direct := play(server, function)) != (proxied := play(node, function)):
            wrong.append(f"{function}: direct {direct}, through the proxy {proxied}")
    expect(not wrong, "; ".join(wrong))


main(case)
