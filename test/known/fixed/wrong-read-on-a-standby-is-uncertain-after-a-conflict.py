"""On a standby upstream, a query that a recovery conflict ends with FATAL 40001 gets 08007, "the outcome is unknown", though nothing can commit there.

The server's error is lost, so a client that repeats on 40001 does not, and the node counts an uncertain outcome. It takes a simple Query in autocommit,
and a conflict that ends the session, as any does inside a savepoint or a block with EXCEPTION. The extended protocol gives 40001, and so does an open
transaction. A terminated backend gives a plain read 08007 in the same way.

Who meets it: plain use of a standby, with psycopg2 or psql and a function that has an EXCEPTION clause.
Control: the function has no such clause, so the conflict is an ERROR.
"""

from rig import CONTROL, Query, main, same, until


def case(site):
    primary = site.postgres(max_standby_streaming_delay="100ms")
    handler = "" if CONTROL else "EXCEPTION WHEN division_by_zero THEN RETURN 0;"
    primary.sql(
        "CREATE TABLE sale (n int)",
        f"""CREATE FUNCTION report() RETURNS int STABLE LANGUAGE plpgsql AS $$BEGIN
            PERFORM count(*) FROM sale; BEGIN PERFORM pg_sleep(30); RETURN 1; {handler} END; END$$""",
    )
    standby = primary.backup(standby=True).start()

    def code(endpoint):
        client = endpoint.wire().send(Query("SELECT report()"))
        if not until(lambda: standby.sql("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'")):
            raise RuntimeError("the report does not run")
        primary.sql("TRUNCATE sale")
        return client.read().code

    same(code(standby), code(site.proxy(standby, "--standby")), "the error of a read that met a recovery conflict")


main(case)
