"""30 clients each insert two rows with the parameter 'now' for a timestamp, while their table is locked,
as by CREATE INDEX. They now take all 18 of 24 backends that statements may have (6 before). So a read of ANOTHER table, and the same insert into another table,
wait until the lock goes, or fail at their timeout. Directly both are answered at once. A UUID in braces, or any other value that no batch carries, does the same.
Control: the parameter is an ordinary time.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same, until

INSERT, AT = "INSERT INTO {} VALUES ($1), ($2)", "2020-01-01 10:00:00+00" if CONTROL else "now"


def case(site):
    pg = site.postgres()
    pg.sql("CREATE TABLE locked (at timestamptz)", "CREATE TABLE other (at timestamptz)")
    node = site.proxy(pg, "--max-backends", 24)
    bystanders, crowd, holder = [pg.wire(), node.wire()], [node.wire() for _ in range(30)], pg.wire()
    for client in bystanders * 2:
        client.must("SET statement_timeout = '1s'")
        assert client.execute(INSERT.format("locked"), AT, AT).ok and client.execute(INSERT.format("other"), AT, AT).ok
    holder.must("BEGIN; LOCK locked IN SHARE MODE")
    for client in crowd:
        client.send(Parse(INSERT.format("locked")), Bind(AT, AT), Execute(), SYNC)
    until(lambda: int(pg.value("SELECT count(*) FROM pg_locks WHERE NOT granted")) >= 18, 2)
    direct, proxied = [(client.execute(INSERT.format("other"), AT, AT).gist, client.query("SELECT FROM other LIMIT 1").gist) for client in bystanders]
    same(direct, proxied, "an insert into another table, and a read of it")


main(case)
