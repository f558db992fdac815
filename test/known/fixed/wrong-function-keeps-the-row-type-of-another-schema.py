"""A function's row type is found by its client's search path, after a second schema has got that name."""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    second = "CREATE SCHEMA two; CREATE TABLE two.item (b int)"
    server.sql(
        "CREATE SCHEMA one; CREATE TABLE one.item (a int); SET check_function_bodies = off;"
        "CREATE FUNCTION blank() RETURNS json LANGUAGE plpgsql AS 'DECLARE r item; BEGIN SELECT 1 INTO r; RETURN to_json(r); END'"
    )
    if CONTROL:
        server.sql(second)
    node = site.proxy(server)
    first, later = node.wire(), node.wire()
    for sql in "BEGIN; SET LOCAL search_path = one, public; SELECT blank(); COMMIT", ";":
        first.must(sql)
    if not CONTROL:
        server.sql(second)
    same(*(client.query("BEGIN; SET LOCAL search_path = two, public; SELECT blank(); COMMIT").gist for client in (server.wire(), later)))


main(case)
