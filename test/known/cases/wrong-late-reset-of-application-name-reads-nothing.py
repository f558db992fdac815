"""A client's first query that resets `application_name` and then reads it comes when it has a backend already: it gets an empty name, where a direct client gets the one from its login.

Control: that query is the transaction's first.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()

    def play(endpoint):
        client = endpoint.wire(application_name="billing")
        if not CONTROL:
            client.must("BEGIN; SELECT 2")
        return client.query("SELECT set_config('application_name', NULL, false)").gist

    same(play(server), play(site.proxy(server)))


main(case)
