"""A site with a node and a standby loses its link to the primary. Readers there get ever older rows, and the lag is shown as 0.

The primary goes on taking writes from elsewhere. max-lag never strikes, /readyz stays 200, and no alert on the lag can fire.
A broken link is the commonest cause of a large lag.

Control: only the standby's link is cut, and the node still reaches the primary. It then leaves the standby.
Found by a model testing the operator's tools.
"""

from rig import CONTROL, HOST, Refused, expect, main, until

MAX_LAG = 5


def case(site):
    primary = site.postgres()
    primary.sql("CREATE TABLE account (balance int)", "INSERT INTO account VALUES (100)")
    stream, front, standby = site.relay(primary), site.relay(primary), primary.backup(standby=True)
    with open(f"{standby.data}/postgresql.auto.conf", "a") as file:
        file.write(f"primary_conninfo = 'host={HOST} port={stream.port} user=postgres'\n")
    standby.start()
    node = site.proxy(f"postgres://postgres@{HOST}:{front.port},{HOST}:{standby.port}/postgres?sslmode=disable", "--standby", "--max-lag", f"{MAX_LAG}s")
    until(lambda: standby.sql("SELECT FROM pg_stat_wal_receiver WHERE status = 'streaming'"), 60)

    nowhere = site.port()
    for link in [stream] if CONTROL else [stream, front]:
        link.target = nowhere
        link.cut()
    primary.sql("UPDATE account SET balance = 0")
    until(lambda: not node.ready(), 8 * MAX_LAG)
    try:
        balance = node.value("SELECT balance FROM account")
    except Refused:
        return "the reader was refused"
    expect(
        balance == "0",
        f"with max-lag {MAX_LAG}s a reader got a row that was replaced {8 * MAX_LAG} s ago; "
        f"the lag is shown as {node.count('pgcarpool_standby_lag_seconds'):.1f} s, and /readyz is {node.get('/readyz')[0]}",
    )


main(case)
