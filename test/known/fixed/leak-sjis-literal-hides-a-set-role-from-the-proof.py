"""In Shift JIS, E'予定表' hides the SET ROLE behind it from the proof. The next client of that login runs as the role, and reads its table.

The second byte of 表 is that of a backslash, so the node takes the closing quote for an escaped one, and all up to the next quote for part of the
literal. Mostly that leaves an open literal, and the client becomes an owner. With one more apostrophe, as in a comment, the text is proved plain.

Who meets it: a contrived text, though of ordinary parts, from a client whose encoding is SJIS. The other client has the same startup parameters.
Control: the literal is 予定, which has no such byte.
"""

from rig import CONTROL, main, same

TEXT = f"SELECT E'{'予定' if CONTROL else '予定表'}'; SET ROLE payroll -- the month's run".encode("sjis")


def strangers_view(endpoint):
    seen = set()
    for _ in range(10):  # a backend's first transactions are swept
        client, stranger = (endpoint.wire(user="app", client_encoding="SJIS") for _ in range(2))
        client.must(TEXT)
        reply = stranger.query("SELECT current_user, amount FROM salary")
        seen.add(reply.code or reply.rows[0])
        client.close()
        stranger.close()
    return seen


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE ROLE payroll; CREATE ROLE app LOGIN NOINHERIT IN ROLE payroll",
        "CREATE TABLE salary AS SELECT 900 AS amount; GRANT SELECT ON salary TO payroll",
    )
    same(strangers_view(server), strangers_view(site.proxy(server)), "a client that set no role got")


main(case)
