"""After a restore from a backup and a new release of a function, the tenant that the function sets reaches the next client.

Control: the second release follows the first, with no restore between them.
"""

from rig import CONTROL, expect, main, until

TENANT = "SELECT coalesce(current_setting('app.tenant', true), '')"


def release(server, body):
    """Returns the release's transaction ID."""
    function = f"CREATE OR REPLACE FUNCTION sign_in(who text) RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN {body}; END$$"
    return server.value(f"{function}; SELECT pg_current_xact_id()")


def case(site):
    server = site.postgres(autovacuum="off")
    release(server, "who")
    backup = server.backup()
    node = site.proxy(server)

    first = release(server, "lower(who)")
    node.sql("SELECT sign_in('acme')")

    if not CONTROL:
        server.stop()
        backup.port = server.port
        backup.configure()
        server = backup.start()
    if release(server, "set_config('app.tenant', who, false)") != first and not CONTROL:
        raise RuntimeError("the two releases have different transaction IDs")
    if not until(node.ready):
        raise RuntimeError("the node did not find the restored server")

    owner, other = node.wire(), node.wire()
    for _ in range(5):
        owner.must("SELECT sign_in('acme')")
        seen = other.must(TENANT)[0][0]
        expect(seen == "", f"a client that never signed in has the tenant {seen!r}")
    expect(owner.must(TENANT) == [("acme",)], "the client that signed in has lost its tenant")


main(case)
