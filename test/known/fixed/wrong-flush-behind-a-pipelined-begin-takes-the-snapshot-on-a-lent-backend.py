"""Backends are lent. A role has REPEATABLE READ by default. Its pipeline commits one transaction, begins the next, and flushes to get its results. The client then
locks a table and reads it, which is PostgreSQL's recipe for seeing all that was committed before the lock. Through the node it misses a row that was
committed after the BEGIN and before the LOCK, with no error. A SET TRANSACTION ISOLATION LEVEL in that place fails with 25001.

Control: all clients have the same startup parameters, so nothing is lent.
Found by a model testing clients and connectors.
"""

from rig import CONTROL, FLUSH, SYNC, Bind, Execute, Parse, main, same


def pipelined(*statements):
    return [Parse(sql) + Bind() + Execute() for sql in statements]


def case(site):
    server = site.postgres(max_connections=25, fsync="off")
    server.sql("CREATE ROLE app LOGIN; CREATE TABLE ledger (n int); CREATE TABLE log (n int); GRANT ALL ON ledger, log TO app")
    server.sql("ALTER ROLE app SET default_transaction_isolation = 'repeatable read'")
    direct, other = server.wire(user="app"), server.wire()
    node = site.proxy(server)
    crowd = [node.wire(user="app", options=f"-c app.tenant={0 if CONTROL else n}") for n in range(40)]
    for client in crowd * 3:
        for sql in ("BEGIN", "TABLE log", "COMMIT"):
            client.must(sql)
    for client in crowd:
        client.must("SELECT 2")
    assert CONTROL or node.count("pgcarpool_session_lent_leases_total"), "nothing was lent"

    answers = []
    for client in direct, crowd[0]:
        other.must("DELETE FROM ledger")
        client.send(*pipelined("BEGIN", "INSERT INTO log VALUES (1)", "COMMIT", "BEGIN"), FLUSH)
        assert [client.read("CE").end for _ in range(4)] == ["C"] * 4
        assert client.send(SYNC).read().end == "T"
        other.must("INSERT INTO ledger VALUES (1)")
        answers.append(client.send(*pipelined("LOCK ledger IN SHARE MODE", "SELECT count(*) FROM ledger", "COMMIT"), SYNC).read().gist)
    same(*answers, "the count behind the lock")


main(case)
