"""A request parses a named insert and runs it, and times out at the table's locked sequence. Its client keeps the statement.

Control: it is the table that is locked, so that both lose the statement.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same

INSERT = "INSERT INTO history (n) VALUES ($1)"


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE history (id bigserial, n int)")
    migration, answers = server.wire(), []
    run = Bind(1, statement="store"), Execute(), SYNC
    for target in server, site.proxy(server):
        client = target.wire(options="-c statement_timeout=1000")
        for _ in range(5):
            assert client.execute(INSERT, 1).ok
        migration.must("BEGIN; " + ("LOCK history" if CONTROL else "ALTER SEQUENCE history_id_seq CACHE 1"))
        first = client.send(Parse(INSERT, "store"), *run).read()
        migration.must("COMMIT")
        answers.append((first.kinds, first.code, client.send(*run).read().gist))
    same(*answers)


main(case)
