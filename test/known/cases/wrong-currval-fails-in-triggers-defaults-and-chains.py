"""In a trigger, a default or a function, `currval()` and `lastval()` fail with 55000 for a value that an earlier transaction drew.

Control: the parent is inserted in the child's own transaction.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, Query, expect, main

PARENT = "INSERT INTO parent DEFAULT VALUES RETURNING id"
CURRVAL = "SELECT currval('parent_id_seq')"
NO_DRAW = "INSERT INTO parent SELECT WHERE false"


def run(sql):
    return Parse(sql) + Bind() + Execute()


# Each has the requests that follow the parent's insert. The last returns its ID.
PLAYS = {
    "trigger": [Query("INSERT INTO by_trigger DEFAULT VALUES RETURNING parent")],
    "default": [Query("INSERT INTO by_default DEFAULT VALUES RETURNING parent")],
    "function": [Query("SELECT last_id()")],
    "AND CHAIN": [Query("BEGIN"), Query(NO_DRAW), Query("COMMIT AND CHAIN"), Query(CURRVAL)],
    "pipeline": [run("BEGIN") + run(NO_DRAW) + run("COMMIT") + run("BEGIN") + SYNC, Query(CURRVAL)],
}


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE parent (id bigserial)",
        "CREATE TABLE by_default (parent bigint DEFAULT currval('parent_id_seq'))",
        "CREATE TABLE by_trigger (parent bigint)",
        "CREATE FUNCTION link() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.parent := currval('parent_id_seq'); RETURN NEW; END$$",
        "CREATE TRIGGER link BEFORE INSERT ON by_trigger FOR EACH ROW EXECUTE FUNCTION link()",
        "CREATE FUNCTION last_id() RETURNS bigint LANGUAGE sql AS 'SELECT lastval()'",
    )
    node = site.proxy(server)

    def mistake(endpoint, requests):
        client = endpoint.wire()
        if CONTROL:
            client.must("BEGIN")
        parent = client.must(PARENT)
        for request in requests:
            reply = client.send(request).read()
        client.close()
        return None if reply.rows == parent else reply.code or reply.rows

    if any(direct := [mistake(server, requests) for requests in PLAYS.values()]):
        raise RuntimeError(direct)
    wrong = {name: found for name, requests in PLAYS.items() if (found := mistake(node, requests))}
    expect(not wrong, f"in place of the parent's ID: {wrong}")


main(case)
