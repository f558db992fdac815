"""A client that is never idle loses its transaction and its session to idle_in_transaction_session_timeout (25P03).

A transaction's later statement names a table that the node has not read yet. The node holds the statement back while it seeks another backend for the
look-up. If the role's CONNECTION LIMIT is in use, as when it equals the size of the application's pool, that takes about a second (2 s at most) and then
fails anyway. The client's own backend is idle in its transaction meanwhile, so the server ends it. With no such timeout the transaction only stalls, with its locks.

Promise: P10 and P29 (transactions pass through, which is always right); P39 (time in the node counts towards no client timeout).
Cause: internal/session/reach.go, proveAhead and asideFor: nothing keeps the backend's timer from running during the node's own wait.
Who meets it: plain use, with a role whose limit is in use and such a timeout of under about a second.
Control: the role has room for one more connection.

"""

from rig import CONTROL, main, same


def transaction(endpoint, user):
    client, other = endpoint.wire(user=user), endpoint.wire(user=user)
    other.must("BEGIN; SELECT 2")
    client.must("SET idle_in_transaction_session_timeout = '800ms'")
    return [client.query(sql).gist for sql in ("BEGIN", "SELECT 2", "INSERT INTO orders VALUES (1)", "COMMIT")]


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE orders (id int)", "GRANT ALL ON orders TO PUBLIC")
    for role in "direct", "app":
        server.sql(f"CREATE ROLE {role} LOGIN CONNECTION LIMIT {3 if CONTROL else 2}")
    same(transaction(server, "direct")[2:], transaction(site.proxy(server), "app")[2:], "the insert and the commit")


main(case)
