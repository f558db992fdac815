"""A node answers some commands itself, and says yes where the server says no:

- LISTEN order, with any reserved word, is a syntax error directly. Through a node it succeeds, though no NOTIFY order can ever follow.
- On a standby upstream, BEGIN READ WRITE (which lib/pq sends for db.Begin) and BEGIN ISOLATION LEVEL SERIALIZABLE fail directly, and
  leave no transaction. Through a node they succeed; the next statement gets their error, and leaves a failed transaction.

Who meets it: plain use; mild.
Control: the channel is called orders, and the transactions are READ ONLY and REPEATABLE READ.
"""

from rig import CONTROL, expect, main

LISTEN = "LISTEN orders" if CONTROL else "LISTEN order"
MODES = ("READ ONLY", "ISOLATION LEVEL REPEATABLE READ") if CONTROL else ("READ WRITE", "ISOLATION LEVEL SERIALIZABLE")


def case(site):
    primary = site.postgres()
    standby = primary.backup(standby=True).start()
    reader = site.proxy(standby, "--standby")
    scripts = [(primary, site.proxy(primary), [LISTEN]), *((standby, reader, [f"BEGIN {mode}", "SELECT 2"]) for mode in MODES)]
    wrong = []
    for server, node, script in scripts:
        direct, proxied = ([client.query(sql).gist for sql in script] for client in (server.wire(), node.wire()))
        if direct != proxied:
            wrong.append(f"{script}: direct {direct}, through the proxy {proxied}")
    expect(not wrong, "; ".join(wrong))


main(case)
