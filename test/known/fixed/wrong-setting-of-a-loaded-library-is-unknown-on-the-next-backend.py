"""A client has used an extension, and its next transaction gets a backend that has not loaded the library. There the extension's settings do not exist.

SHOW gets 42704 and current_setting(.., true) gives NULL. A SET to a value out of range succeeds, where directly it gets 22023.
The settings of PL/pgSQL are the same.

Who meets it: plain use, by code that reads a setting such as pg_trgm.similarity_threshold in order to restore it, once the pool has several backends.
Control: the server preloads the library.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres(**({"session_preload_libraries": "pg_trgm"} if CONTROL else {}))
    server.sql("CREATE EXTENSION pg_trgm")

    def answers(endpoint):
        client = endpoint.wire()
        ((_, used),) = client.must("SELECT similarity('cat', 'cart'), (SELECT pid FROM pg_stat_get_activity(NULL) WHERE pid = pg_backend_pid())")
        others = []
        while endpoint is not server and len(others) < 10:  # other clients' transactions take that backend
            others.append(endpoint.wire())
            if others[-1].must("BEGIN; SELECT (SELECT pid FROM pg_stat_get_activity(NULL) WHERE pid = pg_backend_pid())") == [(used,)]:
                break
        return [client.query(sql).gist for sql in ("SHOW pg_trgm.similarity_threshold", "SET pg_trgm.similarity_threshold = 30")]

    same(answers(server), answers(site.proxy(server)), "SHOW, and a SET out of range")


main(case)
