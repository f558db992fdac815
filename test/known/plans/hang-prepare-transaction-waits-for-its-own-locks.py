"""PREPARE TRANSACTION is not answered: for ever if the transaction locked a table and ran PREPARE, for 30 s after RESTART IDENTITY.

Control: the transactions end with COMMIT.
"""

from rig import CONTROL, expect, main

PLAYS = {
    "PREPARE": ["LOCK a", "PREPARE q AS SELECT count(*) FROM a", "EXECUTE q"],
    "RESTART IDENTITY": ["TRUNCATE b RESTART IDENTITY", "INSERT INTO b DEFAULT VALUES"],
}


def case(site):
    server = site.postgres(max_prepared_transactions=4)
    server.sql("CREATE TABLE a (n int)", "CREATE TABLE b (id serial)")
    node = site.proxy(server)

    def stall(endpoint, name):
        client = endpoint.wire()
        for statement in "BEGIN", *PLAYS[name]:
            client.must(statement)
        for statement in ["COMMIT"] if CONTROL else [f"PREPARE TRANSACTION '{name}'", f"COMMIT PREPARED '{name}'"]:
            if not (reply := client.query(statement, timeout=10)).ok:
                return f"{statement} gave {reply.code or 'no answer in 10 s'}"
        return None

    if any(direct := [stall(server, name) for name in PLAYS]):
        raise RuntimeError(direct)
    stalls = [found for name in PLAYS if (found := stall(node, name))]
    expect(not stalls, "; ".join(stalls))


main(case)
