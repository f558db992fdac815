"""A node started from a shell with PGOPTIONS and PGTZ set stores its clients' rows in another schema and nine hours off.

Control: the node's environment has neither variable.
"""

from rig import CONTROL, expect, main, same, until


def case(site):
    server = site.postgres(timezone="UTC")
    server.sql("CREATE SCHEMA scratch", "CREATE TABLE scratch.visit (at timestamptz)", "CREATE TABLE public.visit (at timestamptz)")
    node = site.proxy(server, wait=False, env={} if CONTROL else {"PGOPTIONS": "-c search_path=scratch", "PGTZ": "Asia/Tokyo"})
    until(lambda: node.ready() or not node.alive())
    if not node.alive():
        expect("PGOPTIONS" in node.log() or "PGTZ" in node.log(), "the node ended without naming a variable")
        return "the node refuses to start"

    def play(endpoint):
        server.sql("TRUNCATE scratch.visit, public.visit")
        endpoint.sql("INSERT INTO visit VALUES ('2030-01-01 12:00')")
        return server.sql("SELECT 'public', at FROM public.visit UNION ALL SELECT 'scratch', at FROM scratch.visit")

    same(play(server), play(node), "stored row")


main(case)
