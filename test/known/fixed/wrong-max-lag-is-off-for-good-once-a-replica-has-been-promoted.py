"""Once a node has seen one of its reading standbys promoted, max-lag never works again, and the lag that is shown stands still.

A replica that is listed only in a standby upstream is promoted, to split it off or by mistake, and is then stopped. The true primary has gone on all along.
From then on the node ignores that primary's position, since it is on a lower timeline than the highest seen. When the remaining standby
later stops replaying, readers get stale rows without limit. Only a restart or an upgrade of the node mends that, and nothing says so.

Control: that replica is stopped without a promotion.
Found by a model testing the operator's tools.
"""

import time

from rig import CONTROL, HOST, Refused, expect, main, until

MAX_LAG = 5


def case(site):
    primary = site.postgres()
    primary.sql("CREATE TABLE account (balance int)", "INSERT INTO account VALUES (100)")
    kept, detached = primary.backup(standby=True).start(), primary.backup(standby=True).start()
    node = site.proxy(
        f"postgres://postgres@{','.join(f'{HOST}:{one.port}' for one in (primary, kept, detached))}/postgres?sslmode=disable",
        "--standby",
        "--max-lag",
        f"{MAX_LAG}s",
    )
    if not CONTROL:
        detached.promote()
    time.sleep(3)
    detached.stop()
    time.sleep(3)
    until(node.ready, 60)

    kept.sql("SELECT pg_wal_replay_pause()")
    until(lambda: kept.value("SELECT pg_get_wal_replay_pause_state()") == "paused", 60)
    primary.sql("UPDATE account SET balance = 0", "CREATE TABLE more AS SELECT generate_series(1, 1000)")
    until(lambda: not node.ready(), 8 * MAX_LAG)
    try:
        balance = node.value("SELECT balance FROM account")
    except Refused:
        return "the reader was refused"
    expect(
        balance == "0",
        f"with max-lag {MAX_LAG}s a reader got a row that was replaced {8 * MAX_LAG} s ago; the lag is shown as {node.count('pgcarpool_standby_lag_seconds'):.1f} s",
    )


main(case)
