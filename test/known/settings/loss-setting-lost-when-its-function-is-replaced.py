"""A function sets a client's tenant and is replaced before the client commits, and the client's next row is stored with no tenant.

Control: the function is not replaced again.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE note (tenant text DEFAULT current_setting('app.tenant', true))")
    node = site.proxy(server)

    def deploy(result):
        server.sql(f"CREATE OR REPLACE FUNCTION enter() RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN {result}; END$$")

    def play(endpoint):
        server.sql("TRUNCATE note")
        deploy("''")
        client = endpoint.wire()
        client.must("SELECT enter()")
        deploy("set_config('app.tenant', 'acme', false)")
        client.must("BEGIN")
        if client.must("SELECT enter()") != [("acme",)]:
            raise RuntimeError("the tenant was not set")
        if not CONTROL:
            deploy("''")
        client.must("COMMIT")
        client.must("INSERT INTO note DEFAULT VALUES")
        return server.sql("SELECT tenant FROM note")

    same(play(server), play(node), "the row's tenant")


main(case)
