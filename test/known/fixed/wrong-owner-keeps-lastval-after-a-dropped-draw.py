"""The owner of a backend draws from a sequence, which is then dropped. Its `lastval()` gives an ID from before it was an owner, and not 55000.

Control: it is no owner.
"""

from rig import CONTROL, main, same


def play(endpoint):
    client = endpoint.wire()
    client.must("SELECT nextval('own')")
    client.must("SELECT 2" if CONTROL else "SELECT setseed(0)")
    client.must("BEGIN; CREATE TABLE brief (id serial); INSERT INTO brief DEFAULT VALUES; ROLLBACK")
    return client.query("SELECT lastval()").code


def case(site):
    server = site.postgres()
    server.sql("CREATE SEQUENCE own")
    same(play(server), play(site.proxy(server)))


main(case)
