"""The right to a client's setting is revoked while no pin is free. It can reset the setting, keeps it once the right is back, and never runs without it."""

from rig import expect, main, same


def case(site):
    server = site.postgres()
    grant = "GRANT SET ON PARAMETER log_statement TO app"
    server.sql("CREATE ROLE app LOGIN", grant, "CREATE TABLE note (n int)", "GRANT ALL ON note TO app")
    proxy = site.proxy(server, "--max-backends", "10", "--backend-wait", "3s")  # which allows four pins
    holders = [proxy.wire(user="app") for _ in range(4)]
    for holder in holders:
        holder.must("SELECT pg_advisory_lock_shared(1)")
    clients = inserter, writer, resetter, patient, busy = [proxy.wire(user="app") for _ in range(5)]
    for client in clients:
        client.must("SET log_statement = ddl")
        client.must(";")  # answered once the backend is free again

    busy.must("BEGIN; SET work_mem = '5MB'; INSERT INTO note VALUES (1)")
    pid = busy.must("SELECT pid FROM pg_stat_activity WHERE pid = pg_backend_pid()")[0][0]
    server.sql(
        "REVOKE SET ON PARAMETER log_statement FROM app",
        # An idle backend that still has the setting would serve.
        f"SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE usename = 'app' AND pid <> {pid}"
        " AND pid NOT IN (SELECT pid FROM pg_locks WHERE locktype = 'advisory')",
    )
    busy.must("COMMIT")
    for client in (busy, resetter):
        reply = client.query("RESET ALL")
        expect(reply.ok, f"the reset: {reply}")
        same([("none",)], client.must("SHOW log_statement"))

    for client, sql in ((inserter, "INSERT INTO note VALUES (2)"), (writer, "DELETE FROM note")):
        before = server.sql("TABLE note")
        if (reply := client.query(sql)).ok:
            same([("ddl",)], client.must("SHOW log_statement"))
        else:
            expect(reply.code == "42501" and "log_statement" in reply.errors[0]["M"] and not reply.tags, f"{sql}: {reply}")
            same(before, server.sql("TABLE note"))

    server.sql(grant)
    same([("ddl",)], patient.must("SHOW log_statement"))


main(case)
