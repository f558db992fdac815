"""Two common statements get 40001 "its time would decide a conflict" in a PAUSE of 0.1 s, though no time is in a key or a guard:
an insert from a VALUES with column aliases, whose key is two integers; and a function with SELECT id, now() INTO a, b ahead of such an insert.

Control: there is no pause.
Found by a model testing real clients and schemas.
"""

import time

from rig import CONTROL, Query, main, same

STATEMENTS = [
    "INSERT INTO likes (post, who, at) SELECT a, b, c FROM (VALUES (1, 2, now()), (1, 3, now())) v (a, b, c) ON CONFLICT DO NOTHING",
    "SELECT add_like()",
]


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE posts AS SELECT 1 id; CREATE TABLE likes (post int, who int, at timestamptz, PRIMARY KEY (post, who))",
        "CREATE FUNCTION add_like() RETURNS void LANGUAGE plpgsql AS $$DECLARE p int; t timestamptz; BEGIN "
        "SELECT id, now() INTO p, t FROM posts; INSERT INTO likes VALUES (p, 7, t) ON CONFLICT DO NOTHING; END$$",
    )
    node = site.proxy(server)

    def held(sql):
        client = node.wire()
        client.must(sql)
        if not CONTROL:
            node.console("PAUSE")
        client.send(Query(sql))
        time.sleep(0.1)
        if not CONTROL:
            node.console("RESUME")
        return client.read().code

    same([server.wire().query(sql).code for sql in STATEMENTS], [held(sql) for sql in STATEMENTS], "errors")


main(case)
