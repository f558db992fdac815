"""An insert waits for a rival's key while a migration locks the parent table; when the rival commits, the insert gets no 23505 until the migration ends.

Control: the parent is not locked.
"""

import time

from rig import CONTROL, Query, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE p (id int PRIMARY KEY)", "INSERT INTO p VALUES (1)", "CREATE TABLE c (id bigserial, k int UNIQUE, p int REFERENCES p)")
    answers = []
    for key, endpoint in enumerate((server, site.proxy(server))):
        client, rival, migration = endpoint.wire(), server.wire(), server.wire()
        client.must(f"INSERT INTO c (k, p) VALUES ({key + 10}, 1)")
        rival.must(f"BEGIN; INSERT INTO c (k, p) VALUES ({key}, 1)")
        client.send(Query(f"INSERT INTO c (k, p) VALUES ({key}, 1)"))
        time.sleep(0.3)
        migration.send(Query("BEGIN" if CONTROL else "BEGIN; LOCK p"))
        time.sleep(2)
        rival.must("COMMIT")
        answers.append(client.read(timeout=8).gist)
        migration.close()
    same(*answers)


main(case)
