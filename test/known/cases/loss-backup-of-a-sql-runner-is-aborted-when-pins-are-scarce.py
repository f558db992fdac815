"""While no spare pin is left, a script passes `SELECT pg_backup_start(..)` to a function that runs SQL; the call succeeds, but the backup is aborted. An origin and a seed are lost in the same way.

Control: a spare pin is left.
"""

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
