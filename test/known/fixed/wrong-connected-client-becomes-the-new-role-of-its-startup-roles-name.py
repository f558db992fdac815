"""A client has logged in with `-c role=team`. That group is renamed, and a new one gets its name, as in a swap of groups. The connected client
silently becomes the NEW role with its next new backend: row security shows it the other group's rows, and its writes are that group's.
Directly it stays the role that it took, under its new name. So does a client of the node that has run `SET ROLE team`.

Control: the client takes the role by SET ROLE.
Found by a model testing rights and shared backends.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE ROLE app LOGIN NOINHERIT; CREATE ROLE team ROLE app; CREATE ROLE next_team ROLE app",
        "CREATE TABLE notes (note text); INSERT INTO notes VALUES ('old'), ('next'); GRANT SELECT ON notes TO team, next_team",
        "ALTER TABLE notes ENABLE ROW LEVEL SECURITY",
        "CREATE POLICY old ON notes TO team USING (note = 'old'); CREATE POLICY next ON notes TO next_team USING (note = 'next')",
    )
    node = site.proxy(server)

    def log_in(endpoint):
        client = endpoint.wire("app", **({} if CONTROL else {"options": "-c role=team"}))
        client.must("SET ROLE team" if CONTROL else "TABLE notes")
        return client

    direct, proxied = log_in(server), log_in(node)
    server.sql("ALTER ROLE team RENAME TO old_team; ALTER ROLE next_team RENAME TO team")
    log_in(node)
    replies = [client.query("SELECT current_user, note FROM notes") for client in (direct, proxied)]
    same(*(reply.gist for reply in replies), "the connected client")


main(case)
