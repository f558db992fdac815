"""A Query runs a statement that reads lastval() 70 times, draws from a sequence that it drops, and runs it again. That run got an old value.

Control: 60 runs.
Found by a model filling the node's bounds.
"""

from rig import CONTROL, main, same

RUNS = 60 if CONTROL else 70


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql("CREATE SEQUENCE ids START 500")
    answers = []
    for client in server.wire(), site.proxy(server).wire():
        client.must("SELECT nextval('ids')")
        client.must("PREPARE last AS SELECT lastval()")
        reply = client.query("EXECUTE last;" * RUNS + "CREATE SEQUENCE brief; SELECT nextval('brief'); DROP SEQUENCE brief; EXECUTE last")
        answers.append(reply.code or reply.rows[-1])
    same(*answers, "the last lastval()")


main(case)
