"""A login with an extension's option that the server refuses is admitted through a node. Its inserts are stored, and all else that it sends fails.

The option is pg_stat_statements.track, which only a superuser may set; a bad value or a misspelt name does the same. Directly the login gets FATAL 42501.
Through a node it succeeds, and so does a pool's test, SELECT 1. Inserts that merge commit. Each other statement gets the login's 42501 as an ERROR, and the connection stays.

Who meets it: plain use, with a mistake in the connection's options.
Control: the forbidden option is a built-in one, log_statement.
"""

from rig import CONTROL, Bug, Refused, main, same


def case(site):
    server = site.postgres(shared_preload_libraries="pg_stat_statements")
    server.sql("CREATE ROLE app LOGIN", "CREATE TABLE t (n int)", "GRANT ALL ON t TO app")
    node = site.proxy(server)
    node.sql("INSERT INTO t VALUES (0)", user="app")

    def log_in(endpoint):
        try:
            return endpoint.wire("app", options="-c log_statement=none" if CONTROL else "-c pg_stat_statements.track=none")
        except Refused as refusal:
            return refusal.args[0].code

    direct, proxied = log_in(server), log_in(node)
    if direct != "42501":
        raise RuntimeError(f"directly the login got {direct}")
    if not isinstance(proxied, str):
        answers = [proxied.query(sql).code or "ok" for sql in ("SELECT 1", "INSERT INTO t VALUES (1)", "SELECT * FROM t")]
        raise Bug(f"directly the login gets 42501. Through the node it is admitted, and SELECT 1, an insert and a read give {answers}")
    same(direct, proxied)


main(case)
