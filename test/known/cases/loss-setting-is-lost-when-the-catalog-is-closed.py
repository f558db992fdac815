"""A role may not read a table of definitions, such as `pg_cast`; a custom setting that only its function names is gone from the next transaction.

Control: it may read them all.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN", "CREATE FUNCTION enter() RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN set_config('app.tenant', 'a', false); END$$")
    if not CONTROL:
        server.sql("REVOKE SELECT ON pg_cast FROM PUBLIC")
    answers = []
    for end in server, site.proxy(server):
        client = end.wire(user="app")
        client.must("SELECT enter()")
        answers.append(client.query("SELECT current_setting('app.tenant')").gist)
    same(*answers)


main(case)
