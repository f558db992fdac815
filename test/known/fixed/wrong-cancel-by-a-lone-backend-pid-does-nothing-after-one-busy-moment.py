"""A worker asks for its process ID, and gives its backend up in a busy moment. pg_cancel_backend of that ID still reaches it through its node.

Control: no busy moment.
"""

from rig import CONTROL, Query, main, same, until


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE job (n int)", "INSERT INTO job VALUES (0)")

    def outcome(endpoint):
        worker, holder = endpoint.wire(), server.wire()
        pid = worker.must("SELECT pg_backend_pid()")[0][0]
        if not CONTROL:
            crowd = [endpoint.wire() for _ in range(30)]
            for client in crowd:
                client.send(Query("SELECT pg_sleep(1)"))
            assert all(client.read().ok for client in crowd)
        holder.must("BEGIN; SELECT FROM job FOR UPDATE")
        worker.send(Query("UPDATE job SET n = n + 1"))
        assert until(lambda: server.sql("SELECT 1 FROM pg_locks WHERE NOT granted"))
        cancelled = endpoint.value(f"SELECT pg_cancel_backend({pid})")
        if cancelled == "t":
            until(lambda: not server.sql("SELECT 1 FROM pg_locks WHERE NOT granted"))
        holder.must("ROLLBACK")
        return cancelled, worker.read().gist

    same(outcome(server), outcome(site.proxy(server, "--max-backends", 24)), "the cancel, and the worker's UPDATE")


main(case)
