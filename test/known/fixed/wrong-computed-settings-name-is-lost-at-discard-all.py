"""A client makes a custom setting by a computed name, and sends DISCARD ALL. It then reads as NULL, and directly as ''.

Control: the name is a constant.
Found by a model that followed a lead on owners.
"""

from rig import CONTROL, main, same

NAME = "'app.tenant'" if CONTROL else "name"


def play(endpoint):
    client = endpoint.wire()
    client.must(f"SELECT set_config({NAME}, '1', false) FROM names")
    client.must("SET work_mem = '7MB'; SET statement_timeout = '77s'; PREPARE p AS SELECT 1; CREATE TEMP TABLE t ()")
    client.must("DISCARD ALL")
    left = client.must("SELECT current_setting('app.tenant', true), current_setting('work_mem'), current_setting('statement_timeout'), to_regclass('t')")
    return left, client.query("EXECUTE p").code


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE names AS SELECT 'app.tenant' AS name")
    same(play(server), play(site.proxy(server)))


main(case)
