"""`lastval()` failed with 55000 after DDL that only might have dropped a sequence, such as CREATE SCHEMA in a function. After a real drop it must fail.

Control: only the real drops.
"""

import contextlib
import functools

from rig import CONTROL, expect, main, same, until

DROPS = [
    ["CREATE TABLE b (id serial); INSERT INTO b DEFAULT VALUES; DROP TABLE b; SELECT lastval()"],
    ["BEGIN; CREATE TABLE b (id serial); INSERT INTO b DEFAULT VALUES; ROLLBACK", "SELECT lastval()"],
    ["BEGIN; SAVEPOINT a; CREATE TABLE b (id serial); INSERT INTO b DEFAULT VALUES; ROLLBACK TO a", "SELECT lastval()"],
    ["DO $$BEGIN PERFORM nextval('old'); DROP SEQUENCE old; END$$", "SELECT lastval()"],
    ["DO $$BEGIN PERFORM nextval('old'); DROP SEQUENCE old; END$$; SELECT lastval()"],
    ["BEGIN; SELECT spend(); COMMIT", "SELECT lastval()"],
]
OTHERS = [
    ["CREATE TABLE b (n int); INSERT INTO b VALUES (1); DROP TABLE b; SELECT lastval()"],
    ["BEGIN; CREATE TABLE b (n int); INSERT INTO b VALUES (1); DROP TABLE b", "SELECT lastval()"],
    ["BEGIN; CREATE TABLE b (n int); INSERT INTO b VALUES (1); ROLLBACK", "SELECT lastval()"],
    ["SELECT 2; CREATE SCHEMA s", "SELECT lastval()"],
    ["DO $$BEGIN EXECUTE 'CREATE SCHEMA s'; END$$", "SELECT lastval()"],
    ["DO $$BEGIN CREATE SCHEMA s; END$$; SELECT lastval()"],
]


def case(site):
    server = site.postgres(fsync="off")
    server.sql("CREATE SEQUENCE own", "CREATE FUNCTION spend() RETURNS void LANGUAGE plpgsql AS $$BEGIN PERFORM nextval('old'::text); DROP SEQUENCE old; END$$")
    node = site.proxy(server)

    def play(endpoint, requests):
        server.sql("DROP SCHEMA IF EXISTS s; CREATE SEQUENCE IF NOT EXISTS old")
        with contextlib.closing(endpoint.wire()) as client:
            own = client.must("SELECT nextval('own')")
            *_, last = map(client.query, requests)
            return last.code or last.rows == own

    def keeps(requests):
        """After a second the value is still forgotten, as in wrong-lastval-is-forgotten-after-slow-ddl. So this is repeated."""
        answer = play(node, requests)
        expect(answer in (True, "55000"), f"{requests}: {answer}")
        return answer is True

    for requests in DROPS:
        same(play(server, requests), play(node, requests), requests)
    for requests in [] if CONTROL else OTHERS:
        expect(play(server, requests) is True and until(functools.partial(keeps, requests), 120), f"55000 after {requests}")


main(case)
