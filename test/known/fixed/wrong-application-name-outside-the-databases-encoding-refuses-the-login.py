"""A UTF8 client of a LATIN1 database is refused with 22P05 if its application_name has a dash or another character that LATIN1 lacks.

Directly the login works, since the server converts no startup parameter. A name that can be converted reads back with other bytes than directly.

Control: a name in ASCII.
"""

from rig import CONTROL, Refused, main, same

LOGINS = [  # the database's encoding, the client's, and the name
    ("LATIN1", "UTF8", "Orders \u2013 main"),
    ("LATIN1", "UTF8", "Caf\xe9"),
    ("LATIN1", "UTF8", "it's \\ " + "\u0416" * 40),
    ("UTF8", "UTF8", "ab" + "\u0416" * 40),
    ("UTF8", "UTF8", b"Caf\xe9"),
    ("UTF8", "LATIN1", "\u0416" * 12),
    ("UTF8", "SJIS", b"\x95\x5c"),
    ("EUC_JP", "UTF8", "Orders \u2013 main"),
    ("EUC_JP", "EUC_JP", b"\xa4\xa2" * 20),
]
RESETS = [
    "SELECT 1",
    "RESET application_name",
    "RESET ALL",
    "DISCARD ALL",
    "SELECT 1; RESET application_name",
    "RESET application_name; SHOW application_name; SHOW client_encoding",
]


def case(site):
    server = site.postgres()
    for encoding in {login[0] for login in LOGINS}:
        server.sql(f"""CREATE DATABASE "{encoding}" ENCODING '{encoding}' TEMPLATE template0""")
    node = site.proxy(server)

    def run(target, database, encoding, name):
        try:
            client = target.wire(database=database, client_encoding=encoding, application_name="Orders - main" if CONTROL else name)
        except Refused as refusal:
            return repr(refusal)
        answers = [client.settings["application_name"]]
        for reset in RESETS:
            answers += [client.query(sql).gist for sql in (reset, "SELECT current_setting('application_name')", "SET application_name = other")]
        client.close()
        return answers

    for login in LOGINS:
        same(run(server, *login), run(node, *login), ascii(login))


main(case)
