"""While the server refuses a role's logins, its backends have had another client's custom setting.
A client that lacks that one gets 28000 for any SHOW, and for a read of its own setting.

Control: the logins are not refused.
Found by a model listing known bugs.
"""

from rig import CONTROL, main, same

READS = "SHOW work_mem", "SHOW app.mine", "SELECT current_setting('app.mine')", "SELECT nullif(current_setting('app.other', true), '')"


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN")

    def play(endpoint):
        server.sql("GRANT CONNECT ON DATABASE postgres TO PUBLIC")
        client, *others = [endpoint.wire("app", options="-c app.mine=one") for _ in range(9)]
        for other in others:  # which together take every backend
            other.must("BEGIN; SET app.other = 'two'")
        for other in others:
            other.must("COMMIT")
        if not CONTROL:
            server.sql("REVOKE CONNECT ON DATABASE postgres FROM PUBLIC")
        return [client.query(sql).gist for sql in READS]

    same(play(server), play(site.proxy(server)))


main(case)
