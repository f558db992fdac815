"""Under role-map a client has an open transaction, and another holds an advisory lock. The node loses its own backends, and cannot open another for some
seconds (here its role is at its connection limit; a full server or a late password file does the same). The clients' backends are sound and no membership has
changed, yet the COMMIT gets FATAL 57P03 within 3 s and is rolled back, and the other session is ended with its lock. In the release both go on.

Control: the node can log in again.
Found by a model testing the fixes for roles.
"""

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres(fsync="off")
    server.sql("CREATE ROLE app LOGIN; CREATE ROLE pod LOGIN IN ROLE app; CREATE ROLE proxy LOGIN; CREATE TABLE t (v text); GRANT ALL ON t TO app")
    secrets = site.write("app", "unused").removesuffix("/app")
    rules = site.write("hba", "host all all 127.0.0.1/32 trust\n")
    node = site.proxy(server.url("proxy"), "--role-map", "pod=app", "--backend-password-roles", "app", "--backend-password-dir", secrets, "--hba-file", rules)
    writer, holder = node.wire("pod"), node.wire("pod")
    writer.must("BEGIN; INSERT INTO t VALUES ('paid')")
    holder.must("SELECT pg_advisory_lock(1)")
    server.sql(f"ALTER ROLE proxy CONNECTION LIMIT {-1 if CONTROL else 0}")
    pids = ",".join(pid for (pid,) in server.sql("SELECT pid FROM pg_stat_activity WHERE usename = 'proxy'"))
    server.sql(f"SELECT pg_terminate_backend(pid) FROM unnest('{{{pids}}}'::int[]) pid")
    assert until(lambda: server.value(f"SELECT count(*) FROM pg_stat_activity WHERE pid IN ({pids})") == "0")
    replies = writer.query("COMMIT", timeout=40), holder.query("SELECT count(*) FROM t", timeout=40)
    expect(all(reply.ok for reply in replies), f"COMMIT, and the lock holder's read: {replies}")


main(case)
