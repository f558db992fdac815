"""A role's password is changed while its connected client inserts. Then a migration adds a plain int column.
The node closes its flush backend, cannot open another, and ends the client. Directly it goes on. Without the new password, such DDL still costs the backend (9 of 10 times).
Control: no migration.
"""

import threading

import psycopg

from rig import CONTROL, main, same, until


def case(site):
    pg = site.postgres(hba="host all app 127.0.0.1/32 scram-sha-256\nhost all all 127.0.0.1/32 trust\n", fsync="off")
    pg.sql("CREATE ROLE app LOGIN", "CREATE TABLE events (n int)", "GRANT INSERT ON events TO app")

    def outcome(endpoint):
        pg.sql("ALTER ROLE app PASSWORD 'old'")
        client, count, errors, done = psycopg.connect(endpoint.url("app", password="old"), autocommit=True), [0], [], []

        def insert():
            try:
                while not done:
                    client.execute("INSERT INTO events (n) VALUES (1)")
                    count[0] += 1
            except psycopg.Error as error:
                errors.append(str(error))

        def progress():
            goal = count[0] + 300
            assert until(lambda: errors or count[0] > goal)

        thread = threading.Thread(target=insert)
        thread.start()
        progress()
        pg.sql("ALTER ROLE app PASSWORD 'new'")
        for i in range(6):
            if not CONTROL:
                pg.sql(f"ALTER TABLE events ADD c{endpoint.port}_{i} int")
            progress()
        done.append(True)
        thread.join()
        return errors

    same(outcome(pg), outcome(site.proxy(pg)), "errors")


main(case)
