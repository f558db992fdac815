"""Another session's job makes and drops 200 temporary tables in one transaction, so that each backend forgets all definitions. No code changes.
A client then gets 55000, "may have lost a setting", for a custom setting that it has never set, and again until it connects anew.

Control: the job has 2 tables.
Found by a model testing faults under load.
"""

from rig import CONTROL, expect, main

JOB = f"DO $$ BEGIN FOR i IN 1..{2 if CONTROL else 200} LOOP CREATE TEMP TABLE x (a int PRIMARY KEY, b text); DROP TABLE x; END LOOP; END $$"


def case(site):
    server = site.postgres(fsync="off", autovacuum="off")
    server.sql(*[f"CREATE FUNCTION g{i}() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'" for i in range(30)])
    client, job = site.proxy(server).wire(), server.wire()
    for i in range(30):
        client.must(f"SELECT g{i}()")
        reply = client.query(f"SELECT current_setting('app.n{i}', true)")
        expect(reply.rows == [(None,)], f"the read of an unset setting got {reply}")
        client.must(";")  # answered once the backend is free again
        if i % 6 == 2:
            job.must(JOB)


main(case)
