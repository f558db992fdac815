"""After a role's password is changed, a migration replaces a function that its clients call; they go on.

Control: the function is not replaced.
"""

import psycopg

from rig import CONTROL, main, same

HBA = "host all postgres 127.0.0.1/32 trust\nhost all all 127.0.0.1/32 scram-sha-256\n"


def answer(client, sql):
    try:
        return client.execute(sql).statusmessage
    except psycopg.Error as error:
        return error.sqlstate or "closed"


def connect(target, password, **more):
    return psycopg.connect(target.url("app", password=password), autocommit=True, **more)


def case(site):
    server = site.postgres(hba=HBA)
    server.sql("CREATE ROLE app LOGIN")

    def play(target):
        define = "CREATE OR REPLACE FUNCTION rate() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'"
        server.sql("ALTER ROLE app PASSWORD 'first'", define)
        client, answers = connect(target, "first"), []
        client.execute("SELECT rate()")
        server.sql("ALTER ROLE app PASSWORD 'second'")
        for _ in range(4):
            if not CONTROL:
                server.sql(define)
            answers += [answer(client, "SELECT rate()") for _ in range(2)]
        return answers

    same(play(server), play(site.proxy(server)))


main(case)
