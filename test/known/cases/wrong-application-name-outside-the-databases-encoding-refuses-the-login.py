"""A UTF8 client of a LATIN1 database is refused with 22P05 if its application_name has a dash or another character that LATIN1 lacks.

Directly the login works, since the server converts no startup parameter. A name that can be converted reads back with other bytes than directly.

Control: a name in ASCII.
"""

from rig import CONTROL, Refused, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE DATABASE legacy ENCODING 'LATIN1' TEMPLATE template0")

    def run(target):
        try:
            return (
                target.wire(database="legacy", client_encoding="UTF8", application_name="Orders - main" if CONTROL else "Orders \u2013 main")
                .query("SELECT 1")
                .gist
            )
        except Refused as refusal:
            return repr(refusal)

    same(run(server), run(site.proxy(server)), "a login and SELECT 1")


main(case)
