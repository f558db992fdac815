"""A restart of the server ends an idle client whose password has been set again, as it ends a direct one."""

import psycopg2

from rig import main, same, until


def stays(connection):
    try:
        connection.cursor().execute("SELECT count(*) FROM pg_class")
    except psycopg2.Error:
        return False
    return True


def case(site):
    server = site.postgres(hba="host all postgres all trust\nhost all all all scram-sha-256\n")
    server.sql("CREATE ROLE app LOGIN PASSWORD 'secret'")
    node = site.proxy(server)
    direct, proxied = (psycopg2.connect(target.url("app", password="secret")) for target in (server, node))
    server.sql("ALTER ROLE app PASSWORD 'secret'")
    server.stop()
    server.start()
    assert until(lambda: "generation=2" in node.log() and node.ready(), 60)
    assert stays(psycopg2.connect(node.url("app", password="secret")))
    same(stays(direct), stays(proxied), "the client is served")


main(case)
