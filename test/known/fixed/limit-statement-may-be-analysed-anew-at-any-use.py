"""The server analyses a prepared statement, or a function's, anew whenever it likes: here because another session makes a schema and drops it.

So a direct client gets one of two answers in each play. A node must give one of those, and the second once that schema has been made.
Control: the plays leave out the change that makes the two differ.
"""

from rig import CONTROL, SYNC, Bind, Describe, Execute, Parse, expect, main, same, until

RUN = Bind(statement="s") + Execute() + SYNC
OBJECTS = """CREATE TABLE t (v text); CREATE TYPE state AS ENUM ('open'); CREATE TABLE task AS SELECT 'open'::state;
CREATE FUNCTION began() RETURNS numeric LANGUAGE plpgsql AS $$BEGIN RETURN extract(epoch FROM '2020-01-02'::timestamptz); END$$;
CREATE SCHEMA shop; CREATE TABLE shop.item AS SELECT 1 AS id; GRANT SELECT ON shop.item TO reader"""

# A zone whose summer time is a day ahead, and begins in two seconds.
NEAR_MIDNIGHT = """SELECT format('X12Y-12,%s/%s,%s', day, to_char(at, 'HH24:MI:SS'), (day + 100) % 365)
FROM timezone('X12', now() + '2 s') at, LATERAL (SELECT extract(doy FROM at)::int - 1) d (day)"""


def prepare(client, sql):
    assert client.send(Parse(sql, "s"), RUN).read().ok


def change(client, sql):
    if not CONTROL:
        client.must(sql)


def temporary_namesake(client, other, meanwhile):
    client.must("CREATE TEMP TABLE scratch (n int) ON COMMIT DROP")
    prepare(client, "INSERT INTO t VALUES ('a')")
    change(client, "CREATE TEMP TABLE t (v text)")
    meanwhile()
    return client.send(RUN).read().gist, other.must("SELECT count(*) FROM t")


def literal_in_a_function(client, _, meanwhile):
    client.must("SELECT began()")
    change(client, "SET timezone = 'Asia/Tokyo'")
    meanwhile()
    return client.must("SELECT began()")


def renamed_label(client, other, meanwhile):
    prepare(client, "SELECT count(*) FROM task WHERE state = 'open'")
    change(other, "ALTER TYPE state RENAME VALUE 'open' TO 'new'")
    meanwhile()
    return client.send(RUN).read().gist


def renamed_type(client, other, meanwhile):
    prepare(client, "SELECT NULL::state")
    change(other, "ALTER TYPE state RENAME TO status")
    meanwhile()
    return client.send(RUN).read().gist


def role_without_the_schema(client, _, meanwhile):
    prepare(client, "TABLE shop.item")
    change(client, "SET ROLE reader")
    meanwhile()
    return client.send(RUN).read().gist


def snapshot_of_a_describe(client, other, meanwhile):
    prepare(client, "SELECT count(*) FROM t")
    meanwhile()
    client.must("BEGIN ISOLATION LEVEL REPEATABLE READ")
    assert CONTROL or client.send(Describe("S", "s"), SYNC).read().ok
    other.must("INSERT INTO t VALUES ('a')")
    client.must("LOCK t")
    return client.must("EXECUTE s; COMMIT")


def untyped_now(client, _, meanwhile):
    prepare(client, "SELECT greatest('now', now() - interval '1 day') >= now()" if not CONTROL else "SELECT true")
    meanwhile()
    return client.send(RUN).read().gist


def today(client, other, meanwhile):
    day = None
    while not day or day != client.must("SELECT current_date"):  # until the Parse has come ahead of midnight
        client.must(f"DEALLOCATE ALL; SET timezone = '{other.must(NEAR_MIDNIGHT)[0][0]}'")
        day = client.must("SELECT (now() AT TIME ZONE 'X12')::date")
        prepare(client, "SELECT 'today'::date = current_date" if not CONTROL else "SELECT true")
    assert until(lambda: day != client.must("SELECT current_date"), 60)
    meanwhile()
    return client.send(RUN).read().gist


def case(site):
    server = site.postgres(timezone="UTC", autovacuum="off")
    server.sql("CREATE ROLE reader")
    node = site.proxy(server, "--max-backends", "16")
    holders = [node.wire() for _ in range(4)]  # so that pins are scarce
    for key, holder in enumerate(holders):
        holder.must(f"SELECT pg_advisory_lock({key})")

    def answer(endpoint, play, *meanwhile):
        server.sql("DROP SCHEMA IF EXISTS public, shop CASCADE; CREATE SCHEMA public; GRANT USAGE ON SCHEMA public TO reader", OBJECTS)
        client, other = endpoint.wire(), server.wire()
        got = play(client, other, lambda: [other.must(sql) for sql in meanwhile])
        client.close()
        other.close()
        return got

    for play in (temporary_namesake, literal_in_a_function, renamed_label, renamed_type, role_without_the_schema, snapshot_of_a_describe, untyped_now, today):
        unrelated = "CREATE SCHEMA unrelated; DROP SCHEMA unrelated"
        kept, anew, got = answer(server, play), answer(server, play, unrelated), answer(node, play)
        assert (kept == anew) == CONTROL, f"{play.__name__}: directly {kept}, and then {anew}"
        expect(got in (kept, anew), f"{play.__name__}: {got} is neither {kept} nor {anew}")
        same(anew, answer(node, play, unrelated), play.__name__)


main(case)
