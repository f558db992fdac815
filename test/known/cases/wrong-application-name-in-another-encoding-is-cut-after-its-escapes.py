"""From PostgreSQL 16 on, a LATIN1 client of a UTF8 database logs in with an application_name of 30 accented letters.
Directly each reads back as an escape of four characters. Through a node that text is cut to 63 characters.

Control: the name has 15 letters, whose escapes fit.
"""

from rig import CONTROL, Skip, main, same

NAME = ("é" * (15 if CONTROL else 30)).encode("latin1")


def shown(endpoint):
    return endpoint.wire(application_name=NAME, client_encoding="LATIN1").must("SHOW application_name")


def case(site):
    if site.version < 16:
        raise Skip("older servers write a question mark for each byte")
    server = site.postgres()
    same(shown(server), shown(site.proxy(server)), "the name")


main(case)
