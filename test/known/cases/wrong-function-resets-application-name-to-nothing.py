"""A function resets `application_name` and then reads it: it gets an empty name, where a direct client gets the one from its login.

Control: the client gives no name at login.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE FUNCTION login_name() RETURNS text LANGUAGE plpgsql AS $$BEGIN RESET application_name; RETURN current_setting('application_name'); END$$"
    )

    def play(endpoint):
        return endpoint.wire(application_name="" if CONTROL else "billing").query("SELECT login_name()").gist

    same(play(server), play(site.proxy(server)))


main(case)
