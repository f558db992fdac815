"""A deferred trigger sets a tenant through EXECUTE at one client's commit, and the next client has that tenant.

Control: the trigger makes the call without EXECUTE.
"""

from rig import CONTROL, main, same

READ = "SELECT coalesce(current_setting('app.tenant', true), '')"


def case(site):
    server = site.postgres()
    call = "set_config('app.tenant', 'acme', false)"
    body = f"PERFORM {call}" if CONTROL else "EXECUTE format('SELECT %s', TG_ARGV[0])"
    server.sql(
        "CREATE TABLE note (n int)",
        f"CREATE FUNCTION hook() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN {body}; RETURN NULL; END$$",
        f"CREATE CONSTRAINT TRIGGER hook AFTER INSERT ON note INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION hook($${call}$$)",
    )
    node = site.proxy(server)

    def play(endpoint):
        first, other = endpoint.wire(), endpoint.wire()
        first.must("BEGIN; INSERT INTO note VALUES (1); COMMIT")
        tenants = other.must(READ)[0][0], first.must(READ)[0][0]
        first.close()
        return tenants

    direct, proxied = ([play(endpoint) for _ in range(4)] for endpoint in (server, node))
    if direct != [("", "acme")] * 4:
        raise RuntimeError(f"the tenant was not set: {direct}")
    same(direct, proxied, "the tenant of the other client, and of the first, in four rounds")


main(case)
