"""A client inserts, and then the catalog is closed to it. Its dynamic SQL runs DISCARD SEQUENCES, and lastval() still gives the last ID.
Directly that gets 55000.

Who meets it: contrived.
Control: the catalog is open.
"""

from rig import CONTROL, main, same

RUN = "CREATE FUNCTION run() RETURNS void LANGUAGE plpgsql AS $$DECLARE q text; BEGIN SELECT command INTO q FROM commands; EXECUTE q; END$$"


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN; CREATE TABLE t (id serial, v int); CREATE TABLE commands AS SELECT 'DISCARD SEQUENCES' command", RUN)
    server.sql("GRANT ALL ON t, t_id_seq, commands TO app")

    def play(endpoint):
        server.sql("GRANT SELECT ON pg_proc TO PUBLIC")
        client = endpoint.wire(user="app")
        client.must("INSERT INTO t (v) VALUES (1)")
        if not CONTROL:
            server.sql("REVOKE SELECT ON pg_proc FROM PUBLIC")
        client.must("SELECT run()")
        return client.query("SELECT lastval()").code

    same(play(server), play(site.proxy(server)), "the error of lastval()")


main(case)
