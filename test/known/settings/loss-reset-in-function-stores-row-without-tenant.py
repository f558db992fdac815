"""A function resets a tenant that the client gave at login, and the row that it then inserts is stored with no tenant.

Control: the client sends the RESET and the INSERT itself.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    steps = "RESET app.tenant; INSERT INTO note DEFAULT VALUES"
    server.sql(
        "CREATE TABLE note (tenant text DEFAULT current_setting('app.tenant'))",
        f"CREATE FUNCTION add_own_note() RETURNS void LANGUAGE plpgsql AS $$BEGIN {steps}; END$$",
    )
    node = site.proxy(server)

    def play(endpoint):
        server.sql("TRUNCATE note")
        endpoint.sql(steps if CONTROL else "SELECT add_own_note()", options="-c app.tenant=acme")
        return server.sql("SELECT tenant FROM note")

    same(play(server), play(node), "the row's tenant")


main(case)
