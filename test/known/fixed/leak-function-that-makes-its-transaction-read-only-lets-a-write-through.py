"""In a block, a function runs SET TRANSACTION READ ONLY for a user who may only look. It ran under a savepoint of the node's, whose release undid that.
So the block's next statement deleted rows, where directly it gets 25006.

Control: the client sends SET TRANSACTION READ ONLY itself.
Found by a model testing merged reads and shared plans.
"""

from rig import CONTROL, expect, main, same


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql(
        "CREATE TABLE users (name text PRIMARY KEY, may_write bool); INSERT INTO users VALUES ('editor', true), ('viewer', false)",
        "CREATE TABLE articles (id int)",
        """CREATE FUNCTION act_as(who text) RETURNS void LANGUAGE plpgsql AS $$BEGIN
           IF NOT (SELECT may_write FROM users WHERE name = who) THEN SET TRANSACTION READ ONLY; END IF; END$$""",
    )

    def request(client, who, sql):
        client.must("BEGIN")
        expect(client.execute("SELECT FROM users WHERE name = $1", who).ok, "the look-up failed")
        expect(client.execute("SELECT act_as($1)", who).ok, "the call failed")
        if CONTROL and who == "viewer":
            client.must("SET TRANSACTION READ ONLY")
        reply = client.execute(sql)
        client.must("COMMIT")
        return reply.code

    def once(endpoint):
        server.sql("DELETE FROM articles; INSERT INTO articles VALUES (1), (2)")
        one, other = endpoint.wire(), endpoint.wire()
        for client in (one, other) * 4:
            expect(not request(client, "editor", "SELECT count(*) FROM articles"), "a read failed")
        return request(one, "viewer", "DELETE FROM articles"), server.value("SELECT count(*) FROM articles")

    same([once(server)] * 3, [once(site.proxy(server)) for _ in range(3)], "the viewer's error, and the articles that are left")


main(case)
