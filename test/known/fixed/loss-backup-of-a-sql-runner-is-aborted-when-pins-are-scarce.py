"""A backup that is started through a function that runs SQL can be stopped, under a small limit on the role's backends."""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE FUNCTION run(sql text) RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE sql; END$$")
    start = "SELECT pg_backup_start('nightly', true)"

    def run(target):
        script = target.wire()
        script.must(f"SELECT run($${start}$$)")
        return script.query("SELECT pg_backup_stop(false)").code

    same(run(server), run(site.proxy(server, "--max-role-backends", 8 if CONTROL else 2)), "the error of pg_backup_stop")


main(case)
