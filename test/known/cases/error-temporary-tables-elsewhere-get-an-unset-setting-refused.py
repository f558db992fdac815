"""Another session's job makes and drops 200 temporary tables, in one transaction. No function, operator, domain, view or trigger changes.
A client that is at work meanwhile gets 55000, "may have lost a setting", when it next reads a custom setting that it has never set,
and again until it connects anew. Directly it reads NULL.

differences.md allows this 55000 only after a change of
  a function, an operator, a domain, or a definition that the client uses.
Cause (read, not proved): the job overflows the server's queue of invalidations, so backends reset their caches. lease.Stamp then gives false, as for
  a function that came and went, which sets Checker.CodeMovedAt and unswept.due. A frozen backend overflows too.
Control: the job has 2 tables. 0.4.0 passes.
Found by a model testing faults under load.
"""

import itertools
import random
import threading
import time

from rig import CONTROL, expect, main

FUNCTIONS, TABLES = 300, 2 if CONTROL else 200


def case(site):
    server = site.postgres()
    server.sql(*[f"CREATE FUNCTION g{i}() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'" for i in range(FUNCTIONS)])
    node, over, names, errors = site.proxy(server), threading.Event(), itertools.count(), []

    def work():
        while not over.is_set():
            client = node.wire()
            for _ in range(10):
                client.must(f"SELECT g{random.randrange(FUNCTIONS)}()")
                read = f"SELECT current_setting('app.n{next(names)}', true)"
                if not (reply := client.query(read)).ok:
                    errors.append((reply, client.query(read)))
                    break
                time.sleep(0.03)
            client.close()

    workers = [threading.Thread(target=work) for _ in range(5)]
    for worker in workers:
        worker.start()
    for _ in range(8):
        time.sleep(1.5)
        if errors:
            break
        server.sql(f"DO $$ BEGIN FOR i IN 1..{TABLES} LOOP CREATE TEMP TABLE x (a int PRIMARY KEY, b text); DROP TABLE x; END LOOP; END $$")
    over.set()
    for worker in workers:
        worker.join()
    expect(not errors, f"{len(errors)} clients got an error for an unset setting; the first, and its retry: {errors[:1]}")


main(case)
