"""One pipeline or query inserts a parent, commits or prepares the transaction, and inserts a child: currval() gives it the previous parent.

Control: the child is inserted by a request of its own.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, Query, expect, main

PARENT = "INSERT INTO parent DEFAULT VALUES"
CHILD = "INSERT INTO child VALUES (currval('parent_id_seq'))"


def pipeline(*statements):
    return b"".join(Parse(sql) + Bind() + Execute() for sql in statements) + SYNC


def query(*statements):
    return Query("; ".join(statements))


def block(*statements):
    return Query(f"DO $$BEGIN {'; '.join(statements)}; END$$")


# Each has a way to send, the statements that commit a parent, and the one that inserts its child.
PLAYS = {
    "COMMIT in a pipeline": (pipeline, ["BEGIN", PARENT, "COMMIT"], CHILD),
    "PREPARE TRANSACTION in a pipeline": (pipeline, ["BEGIN", PARENT, "PREPARE TRANSACTION 'one'"], CHILD),
    "EXECUTE after COMMIT": (query, ["BEGIN", PARENT, "COMMIT"], "EXECUTE add_child"),
    "procedure that commits": (block, ["CALL add_parent()"], CHILD),
}


def case(site):
    server = site.postgres(max_prepared_transactions=2)
    server.sql(
        "CREATE TABLE parent (id bigserial PRIMARY KEY)",
        "CREATE TABLE child (parent bigint)",
        f"CREATE PROCEDURE add_parent() LANGUAGE plpgsql AS 'BEGIN {PARENT}; COMMIT; END'",
    )
    node = site.proxy(server)

    def outcome(endpoint, send, parent, child):
        server.sql("DELETE FROM child")
        client = endpoint.wire()
        client.must(f"PREPARE add_child AS {CHILD}")
        client.must(PARENT)
        for request in [send(*parent), send(child)] if CONTROL else [send(*parent, child)]:
            reply = client.send(request).read()
        for (name,) in server.sql("SELECT gid FROM pg_prepared_xacts"):
            server.sql(f"COMMIT PREPARED '{name}'")
        return reply.code or server.value("SELECT CASE WHEN (TABLE child) = max(id) THEN 'newest' ELSE 'other' END FROM parent")

    wrong = []
    for name, play in PLAYS.items():
        if (direct := outcome(server, *play)) != "newest":
            raise RuntimeError(f"{name}: {direct} on a direct connection")
        if outcome(node, *play) not in ("newest", "55000"):
            wrong.append(name)
    expect(not wrong, f"the child did not get the newest parent in {len(wrong)} of {len(PLAYS)}: {'; '.join(wrong)}")


main(case)
