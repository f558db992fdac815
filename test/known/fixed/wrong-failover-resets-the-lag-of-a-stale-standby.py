"""At a failover a standby upstream moves to a standby that is far beyond max-lag, and shows its lag as 0.

The cluster has a primary, a current standby and a delayed one (recovery_min_apply_delay = 1h). With max-lag the node rightly uses
the current one, and has watched the other fall behind. The primary dies and the current standby is promoted. The node now takes the
delayed standby, /readyz/reads is 200, and for a whole max-lag readers get rows that are up to an hour old, with no error.

Control: the current standby is stopped and nothing is promoted. The node then refuses the delayed one.
Found by a model testing the operator's tools.
"""

import time

from rig import CONTROL, HOST, Refused, expect, main, until

MAX_LAG = 5


def case(site):
    primary = site.postgres()
    primary.sql("CREATE TABLE account (balance int)", "INSERT INTO account VALUES (100)")
    current, delayed = primary.backup(standby=True).start(), primary.backup(standby=True)
    delayed.configure(recovery_min_apply_delay="1h")
    delayed.start()
    url = f"postgres://postgres@{','.join(f'{HOST}:{one.port}' for one in (primary, current, delayed))}/postgres?sslmode=disable"
    config = site.write("node.toml", f'[upstreams.reads]\nupstream = "{url}"\nstandby = true\nmax-lag = "{MAX_LAG}s"\ndatabases = ["replica=postgres"]\n')
    node = site.proxy(url, "--config", config)

    def read():
        try:
            return node.value("SELECT balance FROM account", database="replica")
        except Refused:
            return None

    primary.sql("UPDATE account SET balance = 0")
    changed = time.monotonic()
    time.sleep(2 * MAX_LAG)
    if not until(lambda: read() == "0", 60):
        raise RuntimeError("the node is not on the current standby")

    if CONTROL:
        current.stop()
    else:
        primary.stop("immediate")
        current.promote()
    stale = until(lambda: read() == "100", 5, step=0.1)
    expect(
        not stale,
        f"with max-lag {MAX_LAG}s a reader got a row that was replaced {time.monotonic() - changed:.0f} s ago; "
        f"the lag is shown as {node.count('pgcarpool_standby_lag_seconds'):.1f} s, and /readyz/reads is {node.get('/readyz/reads')[0]}",
    )


main(case)
