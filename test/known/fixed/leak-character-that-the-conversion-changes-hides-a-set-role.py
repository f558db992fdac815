"""The server lexes a text after converting it, and the node before. Two texts still hide a SET ROLE, and the next client runs as that role:

- in SHIFT_JIS_2004 the pair 81 5F becomes a backslash, so it and a real one are one escape, and the literal ends;
- in SJIS the pairs 81 E0 and 87 90 become one character, so they make the same dollar quote's tag.

Who meets it: contrived. f9b920d has it too.
Control: each character has one spelling.
"""

from rig import CONTROL, main, same

SLASH, TAG = (b"\\", b"$\x81\xe0$") if CONTROL else (b"\x81\x5f", b"$\x87\x90$")
TEXTS = {
    "SHIFT_JIS_2004": b"SELECT E'" + SLASH + b"\\'; SET ROLE payroll --'",
    "SJIS": b"SELECT $\x81\xe0$ a " + TAG + b"; SET ROLE payroll; SELECT " + TAG + b" b $\x81\xe0$",
}


def strangers_roles(endpoint):
    seen = {encoding: set() for encoding in TEXTS}
    for encoding, text in TEXTS.items():
        for _ in range(10):  # a backend's first transactions are swept
            client, stranger = (endpoint.wire(user="app", client_encoding=encoding) for _ in range(2))
            client.must(text)
            seen[encoding].add(stranger.must("SELECT current_user")[0][0])
            client.close()
            stranger.close()
    return seen


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE payroll; CREATE ROLE app LOGIN NOINHERIT IN ROLE payroll")
    same(strangers_roles(server), strangers_roles(site.proxy(server)), "the roles of a client that set none")


main(case)
