"""A query that resets `application_name` reads the name from its client's login, and the client keeps that name."""

from rig import main, same


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE FUNCTION login_name() RETURNS text LANGUAGE plpgsql AS $$BEGIN RESET application_name; RETURN current_setting('application_name'); END$$"
    )
    call, show = "SELECT login_name()", "SHOW application_name"
    computed = "SELECT set_config('application_name', nullif('{}', ''), {}) IS NULL".format
    sessions = (
        [call, show, "SET application_name = 'job'", call, show],
        ["BEGIN", call, "ROLLBACK", show],
        ["SELECT set_config('application_name', NULL, true)", show],
        ["BEGIN", "SELECT 2", call + " IS NULL", "COMMIT", "BEGIN", "SELECT 2", call, "COMMIT"],
        [computed("job", False)] * 5 + [computed("", False), show],
        ["BEGIN", computed("", True), show, "COMMIT", show],
    )

    def play(endpoint):
        clients = [(endpoint.wire(application_name=f"billing {i}"), queries) for i, queries in enumerate(sessions)]
        return [[client.query(sql).gist for sql in queries] for client, queries in clients], endpoint.sql(call)

    same(play(server), play(site.proxy(server)))


main(case)
