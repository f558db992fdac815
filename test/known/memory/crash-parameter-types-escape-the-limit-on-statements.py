"""One client prepares short statements that each declare 65,535 parameter types, and the node grows past 1 GB, where a memory cap kills it.

Control: the same number of bytes is in each statement's text, so the client gets 54000.
"""

from rig import CONTROL, SYNC, Parse, expect, main

CAP = 1000  # megabytes
TYPES = 65535


def case(site):
    node = site.proxy(site.postgres())
    client = node.wire()
    sql, types = ("SELECT 2" + " " * 4 * TYPES, []) if CONTROL else ("SELECT 2", [23] * TYPES)
    for count in range(1, 5001):
        reply = client.send(Parse(sql, f"s{count}", types), SYNC).read()
        expect(node.megabytes() <= CAP, f"the node holds over {CAP} MB for {count} statements of one client")
        if reply.code == "54000" and count > 1:
            return f"refused at statement {count}"
        expect(reply.ok, f"statement {count}: {reply}")


main(case)
