"""A transaction pays into accounts 9 and 1. A client's batch debits 9, which waits for that transaction and returns its balance, and then
debits 1 if it has the funds. Directly the second statement begins after the first, so it sees the payment too. Through a node it has
run first, and reports UPDATE 0: the unit saw half of a transaction, with the older half in its later statement.

Who meets it: plain use. Any batch of two conditional updates or deletes by key, when another transaction commits while the flush runs.
A batch that locks one row first, so that its later statements are safe, loses that protection. One client is enough.
Control: the client's keys rise, so sorting moves nothing.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, Query, main, same

DEBIT = "UPDATE account SET balance = balance - $2 WHERE id = $1 AND balance >= $2 RETURNING balance"
FIRST, SECOND = (1, 9) if CONTROL else (9, 1)
COMMIT_WHEN_AWAITED = "DO 'BEGIN WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted) LOOP END LOOP; END'; COMMIT"


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE account (id int PRIMARY KEY, balance int NOT NULL)", "INSERT INTO account VALUES (1, 0), (9, 0)")
    node = site.proxy(server)

    def debit(client):
        return client.send(Parse(DEBIT), Bind(FIRST, 10), Execute(), Bind(SECOND, 10), Execute(), SYNC).read()

    def outcome(endpoint):
        client, payer = endpoint.wire(), server.wire()
        debit(client)  # the node studies the statement
        payer.must(f"UPDATE account SET balance = CASE id WHEN {FIRST} THEN 50 ELSE 0 END")
        payer.must("BEGIN; UPDATE account SET balance = balance + 100")
        payer.send(Query(COMMIT_WHEN_AWAITED))
        reply = debit(client)
        assert payer.read().ok
        return reply.gist

    direct = outcome(server)
    for _ in range(5):  # on a busy machine the flush may give up its wait first
        same(direct, outcome(node), "the two debits")


main(case)
