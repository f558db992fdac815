"""Updates fill the pool waiting for a prepared transaction's row, and some inserts wait for its key: COMMIT PREPARED gets 53300 after 30 s.

Control: only the updates wait. KIND=role has a second role's updates wait in place of the inserts; KIND=cap sets max-role-backends instead.
"""

import os
import time

import psycopg2

from rig import CONTROL, Query, expect, main

KIND = os.environ.get("KIND", "insert")
UPDATE = "UPDATE account SET balance = balance + 1 WHERE id = 1"


def case(site):
    server = site.postgres(max_prepared_transactions=2, max_connections=100)
    server.sql(
        "CREATE TABLE account (id int PRIMARY KEY, balance int)",
        "INSERT INTO account VALUES (1, 0)",
        "CREATE ROLE billing LOGIN",
        "GRANT ALL ON account TO billing",
    )
    node = site.proxy(server, *(["--max-role-backends", 10] if KIND == "cap" and not CONTROL else []))
    owner = psycopg2.connect(node.url())
    updaters = [node.wire() for _ in range(120)]
    others = [node.wire(user="billing" if KIND == "role" else "postgres") for _ in range(0 if CONTROL or KIND == "cap" else 20)]
    owner.tpc_begin("one")
    owner.cursor().execute(UPDATE + "; INSERT INTO account VALUES (2, 0)")
    owner.tpc_prepare()
    for client in updaters:
        client.send(Query(UPDATE))
    time.sleep(3)
    for client in others:
        client.send(Query(UPDATE if KIND == "role" else "INSERT INTO account VALUES (2, 1)"))
    time.sleep(3)
    try:
        owner.tpc_commit()
    except psycopg2.Error as error:
        again = node.wire().query("COMMIT PREPARED 'one'", timeout=60)
        expect(False, f"tpc_commit() gave {error.pgcode} {error}; a second try gave {again}")


main(case)
