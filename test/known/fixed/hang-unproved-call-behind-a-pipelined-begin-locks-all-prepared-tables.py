"""A transaction whose BEGIN shares a Sync with its first call of dynamic SQL locks the tables of all its client's prepared statements, to its end.

So a migration of a table that the transaction never names waits for it, or times out. This is hang-unproved-call-locks-the-tables-of-all-prepared-statements
for a driver that sends BEGIN with the first statement. The open case of a pipeline in autocommit has the same cause, but ends at its Sync.
The released program has it too.

Who meets it: plain use, with such a driver or a batch that starts with BEGIN.
Control: the BEGIN has a Sync of its own.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE other (n int)", "CREATE TABLE code AS SELECT 'SELECT 1' AS sql")
    server.sql("CREATE FUNCTION run() RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE (SELECT sql FROM code); END$$")

    def play(endpoint):
        client = endpoint.wire()
        client.send(Parse("SELECT * FROM other", "kept"), SYNC).read()
        begin, call = [Parse("BEGIN"), Bind(), Execute()], [Parse("SELECT run()"), Bind(), Execute(), SYNC]
        for request in [begin + [SYNC], call] if CONTROL else [begin + call]:
            client.send(*request).read()
        reply = server.wire().query("SET lock_timeout = '1s'; TRUNCATE other")
        client.must("COMMIT")
        return reply.code

    same(play(server), play(site.proxy(server)), "the migration's error")


main(case)
