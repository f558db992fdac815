"""A text of 16 MB of nested calls, which the server refuses in 0.1 s, costs a node about 30 s of a core. Neither statement_timeout nor a cancel cuts that short.

Other clients go on: beside four such texts on four cores, none waited over 0.1 s. Brackets alone cost 2 to 9 s.

Who meets it: contrived: a generator of SQL that has run away, or a hostile client.
Control: the text is as long, but is one string constant.
"""

import time

from rig import CONTROL, Query, expect, main

CALLS = (16 << 20) // 5


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    nest = "abs(" * CALLS + "1" + ")" * CALLS
    sql = f"SELECT length('{nest}')" if CONTROL else f"SELECT {nest}"

    def seconds(endpoint):
        client = endpoint.wire(statement_timeout="1s")
        began = time.monotonic()
        client.send(Query(sql))
        if client.read(timeout=2).end == "silent":
            client.cancel()
            client.read(timeout=60)
        return time.monotonic() - began

    direct, proxied = seconds(server), seconds(node)
    expect(proxied < direct + 6, f"with a timeout of 1 s, and a cancel after 2 s, the answer took {proxied:.0f} s; directly {direct:.1f} s")


main(case)
