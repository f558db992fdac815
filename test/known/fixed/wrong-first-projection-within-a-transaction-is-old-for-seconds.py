"""A row of `spatial_ref_sys` is corrected during a transaction, or while its statement waits. That transaction's backend has used the row for
another client, so its own first projection was the old one. It must be the new one, as directly, or fail with 40001 and store nothing.

Control: no other client has projected, and nothing may fail.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, Query, Skip, expect, main, same, until

PROJECT = "SELECT ST_AsText(ST_Transform(at, 990000), 0) FROM place"
STORE = f"INSERT INTO stored {PROJECT}"
CORRECT = "UPDATE spatial_ref_sys SET proj4text = '+proj=merc +datum=WGS84 +x_0=' || nextval('shift') WHERE srid = 990000"


def extended(*texts):
    return [message for text in texts for message in (Parse(text), Bind(), Execute())] + [SYNC]


PLAYS = {  # what comes before the correction, and the request that waits for its commit
    "read in a block": ("BEGIN; SELECT 2", [Query(PROJECT)]),
    "write in a block": ("BEGIN; SELECT 2", extended(STORE)),
    "write and COMMIT in a pipeline": ("BEGIN; SELECT 2", extended(STORE, "COMMIT")),
    "read": (";", [Query(PROJECT)]),
    "read by Execute": (";", extended(PROJECT)),
    "write": (";", [Query(f"WITH w AS ({STORE}) SELECT 1")]),
    "write by Execute": (";", extended(STORE)),
    "write by EXECUTE": (f"PREPARE p AS WITH w AS ({STORE}) SELECT 1", [Query("EXECUTE p")]),
    "deferred trigger": (";", extended("INSERT INTO later DEFAULT VALUES")),
    "write among others": (";", [Query(f"SELECT 2; {STORE}")]),
}


def case(site):
    server = site.postgres(fsync="off")
    if not server.sql("SELECT FROM pg_available_extensions WHERE name = 'postgis'"):
        raise Skip("needs PostGIS")
    server.sql("CREATE EXTENSION postgis", "INSERT INTO spatial_ref_sys (srid, proj4text) VALUES (990000, '+proj=merc +datum=WGS84')", timeout=120)
    server.sql("CREATE TABLE place AS SELECT 'SRID=4326;POINT(1 2)'::geometry AS at; CREATE TABLE stored (at text); CREATE SEQUENCE shift INCREMENT 1000")
    server.sql(
        f"CREATE TABLE later (); CREATE FUNCTION store() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN {STORE}; RETURN NULL; END$$",
        "CREATE CONSTRAINT TRIGGER store AFTER INSERT ON later INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION store()",
    )
    node, corrector, refused = site.proxy(server), server.wire(), []

    def begin(first):
        server.sql("TRUNCATE stored")
        client = node.wire()
        node.sql(*["SELECT 2" if CONTROL else PROJECT] * 2, ";")
        client.must(first)
        return client

    def correct_under(client, request):
        corrector.must("BEGIN; LOCK place")
        client.send(*request)
        assert until(lambda: server.sql("SELECT FROM pg_locks WHERE NOT granted"))
        corrector.must(f"{CORRECT}; COMMIT")
        return client.read()

    def judge(name, client, reply):
        client.must("COMMIT")
        right, stored = server.sql(PROJECT), server.sql("TABLE stored")
        if reply.code == "40001" and not CONTROL:
            refused.append(name)
            same([], stored, f"what a refused {name} has stored")
            same(right, client.must(PROJECT), f"another try after a {name}")
        else:
            expect(reply.ok, f"{name}: {reply}")
            same(right, stored or reply.rows, name)

    for name, (first, request) in PLAYS.items():
        client = begin(first)
        expect((reply := client.send(*request).read()).ok, f"{name}, with no correction: {reply}")
        client.must("COMMIT")
        client = begin(first)
        judge(name, client, correct_under(client, request))
        if CONTROL:
            return None

    for keeps, shows in (f"DECLARE c CURSOR WITH HOLD FOR {PROJECT}", "FETCH c"), (f"SELECT set_config('a.b', ({PROJECT}), false)", "SHOW a.b"):
        client = begin(";")
        correct_under(client, [Query(keeps)])
        expect(client.query(shows).rows in ([], [("",)], server.sql(PROJECT)), f"{keeps} has kept the old projection")
        client.close()

    client = begin("BEGIN; SELECT 2")
    server.sql(CORRECT)
    judge("later read", client, client.query(PROJECT))
    client = begin("BEGIN; SELECT 2")
    client.must(CORRECT)
    judge("read behind its own correction", client, client.query(PROJECT))
    client = begin(f"BEGIN; {CORRECT}")
    client.must(f"{PROJECT}; ROLLBACK")
    same(server.sql(PROJECT), node.sql(PROJECT), "a read behind a correction that was rolled back")
    return f"{len(refused)} of {len(PLAYS) + 2} were refused"


main(case)
