"""An operator raises default_transaction_isolation from repeatable read to serializable, by a reload. A node goes on merging the inserts
and upserts that it knows, also of new clients, and lowers their transactions to READ COMMITTED. The server's checks then miss them. Here an
upsert closes a day, a report gives that day's total, and a receipt still commits into the closed day. Directly the receipt gets 40001.

Who meets it: an ordinary operation, if the old default was repeatable read. It lasts until the table is changed or analyzed. From read
committed the writes go on merging too, but at the right level.
Control: the server starts with serializable.
"""

import time

from rig import CONTROL, expect, main, until

CLOSE = "INSERT INTO books (id, day) VALUES ($1, 1) ON CONFLICT (id) DO UPDATE SET day = books.day + 1"


def late_receipt(endpoint, books):
    """Returns the error of a receipt for a day that is closed and reported while its transaction is open."""
    clerk, closer, reporter = endpoint.wire(), endpoint.wire(), endpoint.wire()
    assert closer.must("SHOW default_transaction_isolation") == [("serializable",)]
    ((day,),) = clerk.must(f"BEGIN; SELECT day FROM books WHERE id = {books}")
    assert closer.execute(CLOSE, books).ok
    report = reporter.must(f"SELECT day - 1, (SELECT count(*) FROM receipt WHERE books = {books} AND day = b.day - 1) FROM books b WHERE id = {books}")
    assert report == [(day, "0")]
    code = clerk.query(f"INSERT INTO receipt VALUES ({books}, {day}); COMMIT").code
    for client in (clerk, closer, reporter):
        client.close()
    return code


def case(site):
    server = site.postgres(default_transaction_isolation="serializable" if CONTROL else "repeatable read")
    server.sql("CREATE TABLE books (id int PRIMARY KEY, day int)", "CREATE TABLE receipt (books int, day int)", "INSERT INTO books VALUES (1, 1), (2, 1)")
    node = site.proxy(server)
    client = node.wire()
    assert client.execute(CLOSE, 2).ok
    server.sql("ALTER SYSTEM SET default_transaction_isolation = 'serializable'", "SELECT pg_reload_conf()")
    assert until(lambda: client.must("SHOW default_transaction_isolation") == [("serializable",)])
    assert late_receipt(server, 1) == "40001"
    reloaded = time.monotonic()
    refused = until(lambda: late_receipt(node, 2) == "40001", 5, step=0.2)
    expect(refused, f"{time.monotonic() - reloaded:.0f} s after the reload a receipt still commits into a day that was closed and reported")


main(case)
