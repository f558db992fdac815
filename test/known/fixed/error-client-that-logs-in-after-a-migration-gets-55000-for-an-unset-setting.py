"""A deployment adds a column to a table with a trigger, and then starts new code, which stores current_setting('app.user_id', true).
A client of that code logs in two seconds after the migration has committed, and runs one write that the old code had too. From then on each of
its statements that reads the setting gets 55000 "pgcarpool may have lost a setting", for the session's life. Directly it reads NULL.
No definition changed during any of its transactions, or even during its session. A client that was idle through the migration fares alike.

Control: there is no migration.
Found by a model testing real clients and schemas.
"""

import time

from rig import CONTROL, main, same

OLD, NEW = "UPDATE t SET n = n + 1 WHERE n > 0", "INSERT INTO t (n, who) VALUES (1, current_setting('app.user_id', true)) RETURNING who"


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql(
        "CREATE TABLE t (n int, who text, updated_at timestamptz); INSERT INTO t VALUES (1)",
        "CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at := now(); RETURN NEW; END'",
        "CREATE TRIGGER touch BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION touch()",
    )

    def play(endpoint, column):
        old = endpoint.wire()
        for _ in range(3):
            old.must(OLD)
        if not CONTROL:
            server.sql(f"ALTER TABLE t ADD {column} int")
        time.sleep(2)
        new = endpoint.wire()
        new.must(OLD)
        return [new.query(NEW).gist for _ in range(3)]

    same(play(server, "a"), play(site.proxy(server), "b"))


main(case)
