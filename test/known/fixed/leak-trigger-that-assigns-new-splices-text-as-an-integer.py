"""A trigger reads another table's row into NEW, and splices NEW.id into dynamic SQL. The proof takes that for an integer, as the column
of the trigger's own table is. The text runs unproved, and its setting reaches the next client.

Who meets it: contrived. A regression: f9b920d makes an owner.
Control: the row is read into another record.
"""

from rig import CONTROL, main, same

ROW = "job" if CONTROL else "NEW"


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql("CREATE ROLE app LOGIN", "GRANT ALL ON SCHEMA public TO app")
    server.sql(
        "CREATE TABLE t (id int); CREATE TABLE jobs (n int, id text)",
        "INSERT INTO jobs VALUES (1, $$set_config('work_mem', '4MB', true)$$), (2, $$set_config('work_mem', '77MB', false)$$)",
        f"""CREATE FUNCTION run() RETURNS trigger LANGUAGE plpgsql AS $$DECLARE job record; k int := to_jsonb(NEW) -> 'id';
        BEGIN SELECT * INTO {ROW} FROM jobs WHERE n = k; EXECUTE 'SELECT ' || {ROW}.id; RETURN NULL; END$$""",
        "CREATE TRIGGER run AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION run()",
        user="app",
    )

    def seen(endpoint):
        writer, other, values = endpoint.wire(user="app"), endpoint.wire(user="app"), set()
        for n in [1] * 15 + [2]:  # until the check passes
            writer.must(f"INSERT INTO t VALUES ({n})")
            values.add(other.must("SELECT current_setting('work_mem')")[0][0])
        return values

    same(seen(server), seen(site.proxy(server)), "another client's work_mem")


main(case)
