"""From PostgreSQL 16 on, an application_name beyond ASCII that a client SETs is cut to about eight letters once its transaction has ended. Rows store the cut name.

The server cuts a name to 63 bytes, and then writes each byte beyond ASCII as four characters. The node reads that longer text back and sets it again, which
cuts it to 63 characters. So two names that differ only after their eighth Cyrillic letter, or sixth Chinese one, are the same in an audit column.
pgJDBC 42.5 gives its ApplicationName by SET.

Who meets it: plain use, with such a name.
Control: the name is in ASCII.
"""

from rig import CONTROL, Skip, main, same

NAME = "accounting-17" if CONTROL else "бухгалтерия-17"


def stored(endpoint):
    client = endpoint.wire()
    client.must(f"SET application_name = '{NAME}'")
    return client.must("INSERT INTO audit (n) VALUES (1) RETURNING application")


def case(site):
    if site.version < 16:
        raise Skip("older servers write a question mark for each byte")
    server = site.postgres()
    server.sql("CREATE TABLE audit (n int, application text DEFAULT current_setting('application_name'))")
    same(stored(server), stored(site.proxy(server)), "the stored name")


main(case)
