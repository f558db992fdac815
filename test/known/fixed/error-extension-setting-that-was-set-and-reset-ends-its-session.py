"""A client sets an extension's setting and takes that back in one request, on a backend that has not loaded the library: a function with
SET pg_trgm.similarity_threshold .. RESET, "SET ..; RESET ..", a SET that a handler rolls back, or set_config(name, NULL, false).
Later it meets a backend on which another client has used pg_trgm. Its plain read gets 22023 'invalid value for parameter
"pg_trgm.similarity_threshold": ""', and its session is ended. Here its first backend is terminated while idle, to make it move.

Control: SET and RESET are two queries.
Found by a model testing real clients and schemas.
"""

from rig import CONTROL, main, same

NAME = "pg_trgm.similarity_threshold"
STEPS = [f"SET {NAME} = 0.5", f"RESET {NAME}"]


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN; CREATE EXTENSION pg_trgm; CREATE TABLE t AS SELECT 'hello' s; GRANT ALL ON t TO app")
    node = site.proxy(server)

    def play(endpoint):
        client, other = endpoint.wire("app"), endpoint.wire("app")
        for sql in STEPS if CONTROL else ["; ".join(STEPS)]:
            client.must(sql)
        if endpoint is node:
            server.sql("SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE usename = 'app'")
        other.must("SELECT * FROM t WHERE s % 'help'")
        return [client.query("SELECT * FROM t").gist for _ in range(2)]

    same(play(server), play(node))


main(case)
