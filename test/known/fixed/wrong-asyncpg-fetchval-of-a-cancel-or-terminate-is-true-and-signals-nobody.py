"""asyncpg: `await admin.fetchval("SELECT pg_terminate_backend($1)", pid)` gives True, but the target lives on, and commits its
transaction. pg_cancel_backend and fetchrow do alike. So does any driver that executes with a limit of one row, as JDBC under setMaxRows(1).
It holds for the ID from pg_backend_pid() and for the login's (get_server_pid()).

Promise: P140, P15.
Cause: session/reply.go calls Statement.Signal only at a CommandComplete. An Execute with a limit of 1 ends in PortalSuspended, after the
stand-in (signal.go) has answered true. shownTo (shown.go) now sends the real ID of a kept backend that way too.
Control: fetch in place of fetchval, which has no limit.
"""

import asyncio

import asyncpg

from rig import CONTROL, main, same, until


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN", "CREATE TABLE t (a int)", "GRANT ALL ON t TO app")

    async def play(endpoint, key):
        admin, worker = await asyncpg.connect(endpoint.url("app")), endpoint.wire("app")
        worker.must("BEGIN")
        pid = int(worker.must("SELECT pg_backend_pid()")[0][0])
        worker.must("COMMIT")
        worker.must(f"BEGIN; INSERT INTO t VALUES ({key})")
        call = "SELECT pg_terminate_backend($1)"
        answer = (await admin.fetch(call, pid))[0][0] if CONTROL else await admin.fetchval(call, pid)
        until(lambda: not server.sql(f"SELECT FROM pg_stat_activity WHERE pid = {pid}"), 3)
        worker.query("COMMIT")
        return answer, server.value(f"SELECT count(*) FROM t WHERE a = {key}")

    same(asyncio.run(play(server, 1)), asyncio.run(play(site.proxy(server, "--max-backends", 24), 2)), "the call's answer, and the target's committed rows")


main(case)
