"""`advise` judges none of an application's writes if its login has a default `role`, and its remedies lead nowhere.

pg_stat_statements books the statements under that role. Run as the application's login, advise calls them "another role's" and
hidden, and asks for pg_read_all_stats. With that, it says to run as the other role, which cannot log in. `explain` says that the insert merges.

Who meets it: plain use, where logins share an owning role; mild. f9b920d showed the statements, but did not judge them either.
Control: the login has no default role.
"""

import subprocess

from rig import CONTROL, PGCARPOOL, expect, main


def case(site):
    server = site.postgres(shared_preload_libraries="pg_stat_statements", fsync="off")
    server.sql("CREATE EXTENSION pg_stat_statements", "CREATE ROLE writers", "CREATE ROLE app LOGIN IN ROLE writers")
    server.sql("CREATE TABLE t (v int)", "GRANT ALL ON t TO writers")
    if not CONTROL:
        server.sql("ALTER ROLE app SET role = writers")
    server.sql("SELECT pg_stat_statements_reset()")
    server.sql(*["INSERT INTO t VALUES (1)"] * 2000, user="app")
    said = subprocess.check_output([PGCARPOOL, "advise", "--watch", "1s", "--upstream", server.url("app")], text=True)
    expect("Would merge" in said, said[:330])


main(case)
