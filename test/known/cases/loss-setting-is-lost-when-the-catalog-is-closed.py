"""A role may not read the table that holds a view, policy, default, check or trigger, such as `pg_rewrite`; a custom setting that only this names is gone from the next transaction.

So it is without `pg_proc`, for a function whose body is not a string and uses a table, or one in SQL that takes or returns a table's row type.
Control: it may read them all.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN", "CREATE VIEW enter AS SELECT set_config('app.tenant', 'a', false); GRANT SELECT ON enter TO app")
    if not CONTROL:
        server.sql("REVOKE SELECT ON pg_rewrite FROM PUBLIC")
    answers = []
    for end in server, site.proxy(server):
        client = end.wire(user="app")
        client.must("TABLE enter")
        answers.append(client.query("SELECT current_setting('app.tenant')").gist)
    same(*answers)


main(case)
