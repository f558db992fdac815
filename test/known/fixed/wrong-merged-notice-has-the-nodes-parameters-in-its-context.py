"""The server has log_parameter_max_length_on_error set. A trigger's notice for a merged insert then has another CONTEXT than directly:
it lists the parameters of the node's own statement, even for a simple query that had none. The harm is small.

Control: the setting is 0, its default.
"""

from rig import CONTROL, main, same


def case(site):
    pg = site.postgres(log_parameter_max_length_on_error=0 if CONTROL else 100)
    pg.sql(
        "CREATE TABLE t (n int)",
        "CREATE FUNCTION say() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'stored'; RETURN NULL; END $$",
        "CREATE TRIGGER say AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION say()",
    )
    direct, proxied = [end.wire().query("INSERT INTO t VALUES (7)").notices[0]["W"] for end in (pg, site.proxy(pg, "--study-wait", "20s"))]
    same(direct, proxied, "the notice's context")


main(case)
