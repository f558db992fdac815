"""advise says "There is no gain" for an application whose only statement merges: INSERT .. VALUES (nextval('s'), ..).

pg_stat_statements stores it as nextval($1). advise judges that text, lists it under "Writes that would pass through", and tells
the operator to "write the name there as a string", which the application does. A node merges it, and explain says so.
The same happens for current_setting('app.tenant') and for ON CONFLICT (a) WHERE state = 'open'.

Promise: P172 and advise.md, "It also lists the writes that would not merge, each with its cause and remedy", and "its verdict is
surer than its ends". What the statistics hide is meant to be listed as not judged, which widens the range.
Cause: advise/judge.go, Adviser.explain, sets aside only refusals marked Unread. Those for a parameter where a constant is needed
(sqltext/call.go, "is not a plain string"; "the conflict target has a parameter") count as true causes.
Control: the nextval is the column's default.
"""

import subprocess

from rig import CONTROL, PGCARPOOL, expect, main, until

INSERT = "INSERT INTO t (a) VALUES (1)" if CONTROL else "INSERT INTO t (id, a) VALUES (nextval('s'), 1)"


def case(site):
    server = site.postgres(shared_preload_libraries="pg_stat_statements")
    server.sql("CREATE EXTENSION pg_stat_statements", "CREATE SEQUENCE s", "CREATE TABLE t (id bigint PRIMARY KEY DEFAULT nextval('s'), a int)")
    server.sql("SET synchronous_commit = off", "SELECT pg_stat_statements_reset()", *[INSERT] * 2000)
    advice = subprocess.check_output([PGCARPOOL, "advise", "--upstream", server.url(), "--watch", "0s"], text=True)
    node = site.proxy(server)
    client = node.wire()

    def merges():
        client.must(INSERT)
        return any(line.startswith("pgcarpool_flushed_rows_total") and float(line.split()[-1]) for line in node.get("/metrics")[1].splitlines())

    if not until(merges):
        raise RuntimeError("the insert does not merge")
    expect("no gain" not in advice and "Writes that would pass through" not in advice, f"a node merges the insert, but advise says: {advice[:330]}")


main(case)
