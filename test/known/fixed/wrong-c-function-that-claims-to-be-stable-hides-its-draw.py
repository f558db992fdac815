"""A function in C is believed to leave nothing if it is declared STABLE. This one draws from a sequence, and its client keeps an old `lastval()`.

Control: it is declared VOLATILE.
"""

from rig import CONTROL, Skip, main, same


def play(endpoint):
    client = endpoint.wire()
    return {client.must("INSERT INTO t SELECT NULL RETURNING id") == client.query("SELECT lastval()").rows for _ in range(20)}


def case(site):
    server = site.postgres()
    if not server.sql("SELECT FROM pg_available_extensions WHERE name = 'autoinc'"):
        raise Skip("needs autoinc")
    server.sql(
        f"CREATE FUNCTION number() RETURNS trigger {'VOLATILE' if CONTROL else 'STABLE'} LANGUAGE c AS 'autoinc', 'autoinc'",
        "CREATE SEQUENCE s; CREATE TABLE t (id int); CREATE TRIGGER number BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION number(id, s)",
    )
    same(play(server), play(site.proxy(server)), "it is the row's ID")


main(case)
