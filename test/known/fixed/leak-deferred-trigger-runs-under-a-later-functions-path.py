"""A deferred trigger, or a cursor's function, runs inside a later call of a function that has SET search_path. It uses a tenant's table
that the proof has not seen, and the setting that this makes reaches the next client.

Who meets it: contrived. f9b920d has it too.
Control: the transaction sets the path by SET LOCAL as well.
"""

from rig import CONTROL, main, same

WAYS = {"trigger": ("INSERT INTO t VALUES ({})", "SELECT settle()"), "cursor": ("DECLARE c CURSOR FOR SELECT note({})", "SELECT drain('c')")}


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql("CREATE ROLE app LOGIN", "ALTER DATABASE postgres OWNER TO app")
    server.sql(
        *[f"CREATE SCHEMA s{i}; CREATE TABLE s{i}.log (i int)" for i in range(12)],
        "CREATE SCHEMA acme; CREATE TABLE acme.log (i int CHECK (i = 1 OR set_config('work_mem', '77MB', false) > '')); CREATE TABLE t (i int)",
        "CREATE FUNCTION note(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (n); RETURN n; END'",
        "CREATE FUNCTION later() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (NEW.i); RETURN NULL; END'",
        "CREATE CONSTRAINT TRIGGER later AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION later()",
        "CREATE FUNCTION settle() RETURNS void LANGUAGE plpgsql SET search_path = acme, public AS 'BEGIN SET CONSTRAINTS ALL IMMEDIATE; END'",
        "CREATE FUNCTION drain(c refcursor) RETURNS void LANGUAGE plpgsql SET search_path = acme, public AS 'DECLARE n int; BEGIN FETCH c INTO n; END'",
        user="app",
    )

    def seen(endpoint, first, second):
        other = endpoint.wire(user="app")
        for _ in range(3):
            writer = endpoint.wire(user="app")
            for n in [1] * 15 + [2]:  # until the check passes
                for statement in ("BEGIN", first.format(n), *["SET LOCAL search_path = acme, public"] * CONTROL, second, "COMMIT"):
                    writer.must(statement)
                if (value := other.must("SELECT current_setting('work_mem')")[0][0]) != "4MB":
                    return value
            writer.close()
        return value

    same(
        *({name: seen(connect(), *way) for name, way in WAYS.items()} for connect in (lambda: server, lambda: site.proxy(server))), "another client's work_mem"
    )


main(case)
