"""A role gets `event_triggers = off` as its default. Its connected clients got that on new backends, so their DDL fired none.

No backend can have the old value for a role without the right, so its client is refused. A default that changes nothing refuses nobody.

Control: only that one is set.
Found by a model that went through the settings which need a right.
"""

from rig import CONTROL, Skip, expect, main


def case(site):
    if site.version < 17:
        raise Skip("event_triggers came with 17")
    server = site.postgres()
    server.sql("CREATE ROLE same LOGIN; CREATE ROLE other LOGIN")
    node = site.proxy(server)
    for user, value in [("same", "on")] + [("other", "off")] * (not CONTROL):
        clients = [node.wire(user=user) for _ in range(6)]
        server.sql(f"ALTER ROLE {user} SET event_triggers = {value}")
        for reply in [client.query("BEGIN; SHOW event_triggers") for client in clients]:
            expect(reply.rows == [("on",)] or (value, reply.code) == ("off", "42501"), f"after a default of {value}: {reply}")


main(case)
