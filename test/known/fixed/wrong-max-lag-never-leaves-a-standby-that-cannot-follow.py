"""A standby that has stayed on the old timeline is shown with no lag, and serves its stale rows without limit.

Of two standbys the one that had received less is promoted, and the operator confirms it by USE, as /readyz asks. The other cannot follow
("new timeline 2 forked off ... before current recovery point"), and never replays another row. Its position is higher than the new
primary's, so the node counts its lag as 0 until the new primary has written as much log, which may take hours. Readers go on seeing
rows that the failover has lost, and none that were written since, although max-lag is 5 s and the primary is listed and answers.

Control: the standby is behind the fork, and does not follow either. The node then leaves it.
Found by a model testing the operator's tools.
"""

from rig import CONTROL, HOST, Refused, expect, main, until

MAX_LAG = 5


def case(site):
    primary = site.postgres()
    primary.sql("CREATE TABLE account (balance int)", "INSERT INTO account VALUES (100)")
    reader = primary.backup(standby=True).start()
    successor = primary.backup(standby=True).start()
    url = f"postgres://postgres@{','.join(f'{HOST}:{one.port}' for one in (primary, successor, reader))}/postgres?sslmode=disable"
    config = site.write("node.toml", f'[upstreams.reads]\nupstream = "{url}"\nstandby = true\nmax-lag = "{MAX_LAG}s"\ndatabases = ["replica=postgres"]\n')
    node = site.proxy(url, "--config", config)

    def read():
        try:
            return node.value("SELECT balance FROM account", database="replica")
        except Refused:
            return None

    until(lambda: node.get("/readyz/default")[0] == 200 and read(), 60)
    successor.stop()
    if not CONTROL:
        primary.sql("CREATE TABLE only_one_standby_gets AS SELECT generate_series(1, 50000)")
    until(lambda: CONTROL or reader.value("SELECT to_regclass('only_one_standby_gets')"), 60)
    primary.stop("immediate")
    successor.start().promote()
    if not CONTROL:
        reader.sql(f"ALTER SYSTEM SET primary_conninfo = 'host={HOST} port={successor.port} user=postgres'", "SELECT pg_reload_conf()")
    until(lambda: "USE" in node.get("/readyz/default")[1] or node.get("/readyz/default")[0] == 200, 60)
    node.console(f'USE "{HOST}:{successor.port}"')

    node.sql("UPDATE account SET balance = 0")
    expect(
        until(lambda: read() != "100", 8 * MAX_LAG),
        f"with max-lag {MAX_LAG}s a reader got a row that was replaced through the same node {8 * MAX_LAG} s ago; "
        f"the lag is shown as {node.count('pgcarpool_standby_lag_seconds'):.1f} s, and /readyz/reads is {node.get('/readyz/reads')[0]}",
    )


main(case)
