"""A function reads a custom setting that its session has never made, and then makes it. Sent again, it read '' in place of NULL, and skipped its work.

Control: no ANALYZE.
Found by a model testing merged reads and shared plans.
"""

from rig import CONTROL, expect, main, same


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql(
        "CREATE TABLE unrelated (n int)",
        """CREATE FUNCTION greet(wanted bool) RETURNS text LANGUAGE plpgsql AS $$BEGIN
           IF wanted AND current_setting('app.greeted', true) IS NULL THEN PERFORM set_config('app.greeted', 'yes', true); RETURN 'welcome'; END IF;
           RETURN 'nothing'; END$$""",
    )
    admin = server.wire()

    def once(endpoint):
        one, other = endpoint.wire(), endpoint.wire()
        for client in (one, other) * 4:
            expect(client.execute("SELECT greet(false)").ok, "a call failed")
        if not CONTROL:
            admin.must("INSERT INTO unrelated VALUES (1); ANALYZE unrelated")
        return one.execute("SELECT greet(true)").rows

    same([once(server)] * 3, [once(site.proxy(server)) for _ in range(3)], "the first greeting")


main(case)
