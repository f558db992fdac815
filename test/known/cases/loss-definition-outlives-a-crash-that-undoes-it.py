"""A crash undoes DDL that was committed directly with `synchronous_commit=off`; other DDL on that function gets the same transaction ID, and a custom setting that the new body makes is lost.

Control: the second DDL gets another ID.
"""

import os
import signal

from rig import CONTROL, Refused, main, same, until

DEFINE = "CREATE OR REPLACE FUNCTION sign_in(who text) RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN {}; END$$"


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql(DEFINE.format("who"))
    client = site.proxy(server).wire()
    writer = int(server.value("SELECT pid FROM pg_stat_activity WHERE backend_type = 'walwriter'"))
    os.kill(writer, signal.SIGSTOP)
    try:
        lost = server.value(f"SET synchronous_commit = off; {DEFINE.format('lower(who)')}; SELECT pg_current_xact_id()")
        for _ in range(3):
            client.must("SELECT sign_in('acme')")
        client.must(";")  # answered once the backend is back
    finally:
        os.kill(writer, signal.SIGKILL)

    def recovered():
        try:
            return server.value("SELECT pg_last_wal_replay_lsn() IS NOT NULL") == "t"
        except (Refused, OSError, RuntimeError):
            return False

    if not until(recovered, 60):
        raise RuntimeError("the server did not recover")
    if CONTROL:
        server.sql("SELECT pg_current_xact_id()")
    again = server.value(DEFINE.format("set_config('app.tenant', who, false)") + "; SELECT pg_current_xact_id()")
    if (again == lost) == CONTROL:
        raise RuntimeError(f"the transactions had the IDs {lost} and {again}")

    def play(client):
        if not until(lambda: client.query("SELECT sign_in('acme')").ok):
            raise RuntimeError("the call keeps failing")
        return client.query("SELECT current_setting('app.' || 'tenant', true)").gist

    same(play(server.wire()), play(client))


main(case)
