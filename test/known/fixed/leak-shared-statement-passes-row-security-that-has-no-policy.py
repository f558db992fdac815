"""A table has row security and no policy, so it is closed to all who do not bypass that. A role loses BYPASSRLS. One of its clients then prepares
an insert for the first time, and it is stored. Directly it gets 42501.

Control: the table has a policy, for another role.
Found by a model testing merged reads and shared plans.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, Skip, expect, main, same

INSERT = "INSERT INTO public.payouts (amount) VALUES ($1)"


def case(site):
    if site.version not in (16, 17):
        raise Skip("this version ends all plans when a role changes")
    server = site.postgres(autovacuum="off")
    server.sql(
        "CREATE ROLE app LOGIN; CREATE ROLE auditor; CREATE TABLE payouts (amount int); GRANT ALL ON payouts TO app",
        "ALTER TABLE payouts ENABLE ROW LEVEL SECURITY",
        "CREATE POLICY audit ON payouts TO auditor USING (true)" if CONTROL else ";",
    )
    admin = server.wire()

    def pay(client):
        client.must("BEGIN")
        reply = client.send(Bind(1, statement="pay"), Execute(), SYNC).read()
        client.must("COMMIT")
        return reply.tags, reply.code

    def once(endpoint):
        admin.must("ALTER ROLE app BYPASSRLS")
        one, other, newcomer = (endpoint.wire(user="app") for _ in range(3))
        for client in (one, other):
            expect(client.send(Parse(INSERT, "pay"), SYNC).read().ok, "a Parse failed")
        time.sleep(0.5)
        for client in (one, other) * 6:
            expect(pay(client) == (["INSERT 0 1"], None), "an insert failed")
        admin.must("ALTER ROLE app NOBYPASSRLS")
        expect(newcomer.send(Parse(INSERT, "pay"), SYNC).read().ok, "a Parse failed")
        return pay(newcomer)

    same([once(server)] * 3, [once(site.proxy(server)) for _ in range(3)], "the insert")


main(case)
