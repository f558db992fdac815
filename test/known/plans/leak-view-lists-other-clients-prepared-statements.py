"""A client reads pg_prepared_statements through a view: it gets the text, literals included, of other clients' statements.

Control: the client reads pg_prepared_statements itself.
"""

import time

from rig import CONTROL, SYNC, Parse, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE VIEW my_statements AS SELECT statement FROM pg_prepared_statements")

    def play(endpoint):
        owner, other, seen = endpoint.wire(), endpoint.wire(), set()
        for turn in range(3):
            if not (parsed := owner.send(Parse("SELECT md5('private')", f"s{turn}"), SYNC).read()).ok:
                raise RuntimeError(parsed)
            time.sleep(0.2)  # so that the other client finds the same backend free
            rows = other.must("SELECT statement FROM " + ("pg_prepared_statements" if CONTROL else "my_statements"))
            seen |= {text for (text,) in rows if "private" in text}
            time.sleep(0.2)
        return seen

    same(play(server), play(site.proxy(server)), "the owner's statements that the other client sees")


main(case)
