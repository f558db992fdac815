"""A block makes a sequence, and perhaps draws from it and undoes it. lastval() behind that is as directly: in the block, its query, its transaction and the next.

Control: the block does nothing.
"""

import itertools

from rig import CONTROL, main, same

MAKE = "CREATE TABLE @ (id serial)"
DRAW = MAKE + "; INSERT INTO @ DEFAULT VALUES"
BODIES = [MAKE, "CREATE SEQUENCE @", "CREATE TEMP TABLE @ (id serial)", DRAW, DRAW + "; DROP TABLE @"]
BODIES += [
    f"{other}; BEGIN {DRAW}; RAISE 'undo'; EXCEPTION WHEN raise_exception THEN NULL; END" for other in ("CREATE SEQUENCE @_s", "TRUNCATE old RESTART IDENTITY")
]
ASK = "SELECT lastval()"


def play(endpoint, names):
    seen = {}
    for body, place in itertools.product(["NULL"] if CONTROL else BODIES, range(4)):
        if place == 0 and body in BODIES[:3]:  # that reads the new page, as in wrong-lastval-fails-beside-setval
            continue
        client, block = endpoint.wire(), f"DO $$BEGIN {body}; END$$".replace("@", f"t{next(names)}")
        client.must("SELECT setval('own', 76), nextval('own')")
        requests = [[block.removesuffix("END$$") + "PERFORM lastval(); END$$"], [f"{block}; {ASK}"], ["BEGIN", block, ASK], [block, ASK]][place]
        seen[body, place] = [client.query(sql).gist for sql in requests]
        client.query("ROLLBACK")
        client.close()
    return seen


def case(site):
    server = site.postgres()
    server.sql("CREATE SEQUENCE own", "CREATE TABLE old (id serial)")
    names = itertools.count()
    direct, proxied = play(server, names), play(site.proxy(server), names)
    for key, want in direct.items():
        same(want, proxied[key], key)


main(case)
