"""A trigger refuses updates of a checked-out document with `RAISE .. USING ERRCODE = 'lock_not_available'`. An update guarded by `at < now()` never gets
that error: it gets 40001 "Retry the transaction" at every try, with no lock, load or wait. So a client that retries 40001 loops for ever. The release gives 55P03.

Control: the trigger raises P0001.
Found by a model testing the fixes to lending and to blocked rows.
"""

from rig import CONTROL, main, same

UPDATE = "UPDATE t SET n = n + 1, at = now() WHERE k = %d AND at < now()"


def case(site):
    server = site.postgres()
    server.sql(f"""CREATE TABLE t (k int PRIMARY KEY, n int, at timestamptz, out bool); INSERT INTO t VALUES (1, 0, now(), true), (2, 0, now(), false);
CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN IF OLD.out THEN RAISE 'checked out' USING ERRCODE = '{"P0001" if CONTROL else "55P03"}'; END IF; RETURN NEW; END$$;
CREATE TRIGGER x BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION f()""")

    def play(endpoint):
        client = endpoint.wire()
        for _ in range(5):
            client.query(UPDATE % 2)
        for _ in range(10):
            if (code := client.query(UPDATE % 1).code) != "40001":
                break
        return code

    same(play(server), play(site.proxy(server)), "the error after up to ten tries")


main(case)
