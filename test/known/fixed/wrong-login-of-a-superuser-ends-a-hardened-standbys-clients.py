"""On a `standby` upstream, one login of a superuser disconnects all other clients, if the proxy's role may not call pg_stat_get_activity.

Nothing has happened to the standby. It recurs once after each start of the node or the standby.

Who meets it: a hardened database, and the first login of any role that has the right. New since f9b920d.
Control: nothing is revoked.
"""

from rig import CONTROL, expect, main


def case(site):
    primary = site.postgres()
    primary.sql("CREATE ROLE app LOGIN", "CREATE ROLE proxy LOGIN")
    if not CONTROL:
        primary.sql("REVOKE EXECUTE ON FUNCTION pg_stat_get_activity FROM PUBLIC")
    node = site.proxy(primary.backup(standby=True).start().url("proxy"), "--standby")
    reader = node.wire("app")
    reader.must("SELECT now()")
    node.sql("SELECT now()", user="postgres")
    reply = reader.query("SELECT now()")
    expect(reply.ok, f"after another role's login, the reader got {reply}")


main(case)
