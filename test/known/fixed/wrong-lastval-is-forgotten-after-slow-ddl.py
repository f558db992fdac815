"""`lastval()` fails with 55000 after a transaction that might have drawn from a sequence and dropped it, if that has lasted a second or has made any sequence.

Control: it is brief, and makes none.
"""

from rig import CONTROL, main, same

PLAYS = ["SELECT 2"] if CONTROL else ["SELECT pg_sleep(1.1)", "CREATE SEQUENCE unused"]


def play(endpoint, more):
    client = endpoint.wire()
    client.must("SELECT nextval('own')")
    client.must(f"BEGIN; CREATE TABLE brief (n int); INSERT INTO brief VALUES (1); {more}; ROLLBACK")
    return client.query("SELECT lastval()").code


def case(site):
    server = site.postgres()
    server.sql("CREATE SEQUENCE own")
    same(*([play(endpoint, more) for more in PLAYS] for endpoint in (server, site.proxy(server))))


main(case)
