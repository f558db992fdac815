"""The script of `pg_dumpall --clean`, run through a node, cannot drop the database `postgres`. So it keeps its old tables, and restores on top of them.

The node's own connection is in the URL's database for good. psql goes on after the errors, and exits with 0. A table that was there keeps its rows, and gets the dump's too.

Who meets it: plain use, where the URL names a database that is in the dump, as the manual's examples do.
Control: the URL names a database of the node's own.
"""

import subprocess

from rig import CONTROL, HOST, PGBIN, main, same


def case(site):
    source = site.postgres()
    source.sql("CREATE TABLE payment AS SELECT 1 AS id")
    login = ["-h", HOST, "-U", "postgres", "-p"]
    script = subprocess.check_output([f"{PGBIN}/pg_dumpall", "--clean", "--if-exists", *login, str(source.port)])

    def restored(proxied):
        server = site.postgres()
        server.sql("CREATE TABLE payment AS SELECT 1 AS id", "CREATE DATABASE quiet")
        endpoint = site.proxy(server.url(database="quiet" if CONTROL else "postgres")) if proxied else server
        subprocess.run([f"{PGBIN}/psql", "-X", *login, str(endpoint.port), "-d", "template1"], input=script, capture_output=True, check=True)
        return server.sql("TABLE payment")

    same(restored(False), restored(True), "the restored table")


main(case)
