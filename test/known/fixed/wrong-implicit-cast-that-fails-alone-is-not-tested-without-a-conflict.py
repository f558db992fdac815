"""Three upserts have a constant in SET whose implicit cast fails, as in pause = job.pause * 1e400. Directly the planner makes that cast, and refuses each although
there is no conflict. Through a node their rows are stored, and such an UPDATE of no row succeeds.

Who meets it: contrived.
Control: the values fit.
"""

from rig import CONTROL, main, same

FAIL = ["pause = job.pause * 1e400", "done = job.owner = 9999999999", "flag = job.done AND false"]
FIT = ["pause = job.pause * 1e2", "done = job.owner = 3999999999", "flag = job.done OR true"]


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE job (id int PRIMARY KEY, pause interval, owner oid, done bool, flag varchar(4))")

    def outcome(endpoint):
        server.sql("DELETE FROM job")
        client, upsert = endpoint.wire(), "INSERT INTO job (id) VALUES ({}) ON CONFLICT (id) DO UPDATE SET {}"
        return [client.query(upsert.format(*item)).code for item in enumerate(FIT if CONTROL else FAIL)], server.sql("SELECT id FROM job ORDER BY id")

    same(outcome(server), outcome(site.proxy(server)), "the errors and the stored rows")


main(case)
