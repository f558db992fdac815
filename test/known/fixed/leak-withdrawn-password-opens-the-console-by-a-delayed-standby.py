"""While the primary is down, a password of the proxy's role that has been withdrawn opens the console, and the present one is refused.

The password has leaked, so it is changed in the database and in upstream-password-file, and the node logs in with the new one.
One listed standby is delayed, or has lost its stream. In the next outage that standby judges console logins. The node trusts it for the proxy's role
because it "has accepted the node's own login", but the node keeps a password for each host, and has gone on giving that one the old.
Whoever has the old password gets all commands (USE, PAUSE, KILL, SHOW CLIENTS), and the operator, who has the one in the node's settings, gets 28P01.
The old password was never used at the console, so the 15 minutes of security.md do not apply, and there is no limit in time but the standby's lag.

Control: the standby is not delayed.
Found by a model testing the operator's tools.
"""

import psycopg2

from rig import CONTROL, HOST, expect, main, until


def case(site):
    primary = site.postgres(hba="host all carpool 127.0.0.1/32 scram-sha-256\nhost all,replication postgres 127.0.0.1/32 trust\n")
    primary.sql("CREATE ROLE carpool LOGIN PASSWORD 'leaked'")
    standby = primary.backup(standby=True)
    if not CONTROL:
        standby.configure(recovery_min_apply_delay="4h")
    standby.start()
    url = f"postgres://carpool@{HOST}:{primary.port},{HOST}:{standby.port}/postgres?sslmode=disable"
    node = site.proxy(url, "--upstream-password-file", site.write("password", "leaked"))

    def console(password, command="SHOW CLIENTS"):
        try:
            link = psycopg2.connect(host=HOST, port=node.port, user="carpool", password=password, dbname="pgcarpool")
            link.autocommit = True
            link.cursor().execute(command)
            return "admitted"
        except psycopg2.Error as error:
            return str(error).split("failed: ")[-1].strip()

    primary.sql("ALTER ROLE carpool PASSWORD 'present'")
    site.write("password", "present")
    primary.sql("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'carpool'")
    if CONTROL:
        lsn = primary.value("SELECT pg_current_wal_flush_lsn()")
        assert until(lambda: standby.sql(f"SELECT WHERE pg_last_wal_replay_lsn() >= '{lsn}'"), 60)
    primary.await_check()
    if not until(node.ready, 60) or console("leaked") == "admitted":
        raise RuntimeError("the rotation has not taken effect")

    primary.stop("immediate")
    until(lambda: "standby" in node.get("/readyz")[1], 60)
    present, leaked = console("present"), console("leaked", "PAUSE")
    expect(present == "admitted" != leaked, f"the withdrawn password gets: {leaked}; the present one: {present}")


main(case)
