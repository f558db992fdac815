"""A request parses a named insert and runs it, and its `statement_timeout` passes at a locked table; the statement then exists,
so sending the request again gives 42P05, where a direct client's row is stored.

Control: it is `lock_timeout` that passes.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same

INSERT = "INSERT INTO history VALUES ($1)"


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE history (n int)")
    migration, answers = server.wire(), []
    request = Parse(INSERT, "store"), Bind(1, statement="store"), Execute(), SYNC
    for target in server, site.proxy(server):
        client = target.wire(options=f"-c {'lock' if CONTROL else 'statement'}_timeout=2000")
        for _ in range(5):
            assert client.execute(INSERT, 1).ok
        migration.must("BEGIN; LOCK history")
        first = client.send(*request).read()
        migration.must("COMMIT")
        answers.append((first.kinds, first.code, client.send(*request).read().gist))
    same(*answers)


main(case)
