"""PostGIS's topology functions (ST_AddIsoNode, TopoGeo_AddLineString and the like) insert rows and draw IDs, but count as reads.

So with synchronous_commit=off their commits get no barrier, and a crash loses rows that were acknowledged with their IDs. The drawn
value also stays on the backend: the next client's lastval() and currval() give it, while the caller's own lastval() is an older row's.

Who meets it: plain use of postgis_topology. The loss also takes synchronous_commit=off and a crash.
It needs a server that has PostGIS, such as Debian's 15 with postgresql-15-postgis-3, and is skipped on any other.
Control: the same rows are stored by a plain INSERT in a transaction.
"""

from rig import CONTROL, Skip, expect, main

LOGIN = {"options": "-c synchronous_commit=off"}


def case(site):
    server = site.postgres(wal_writer_delay="10s", autovacuum="off")
    if not server.sql("SELECT FROM pg_available_extensions WHERE name = 'postgis_topology'"):
        raise Skip("the server has no PostGIS")
    server.sql("CREATE EXTENSION postgis_topology CASCADE", "SELECT topology.CreateTopology('roads')", "CHECKPOINT", timeout=60)
    node = site.proxy(server)
    surveyor, wrong = node.wire(**LOGIN), set()

    def add_node(x):
        point = f"'POINT({x} 0)'::geometry"
        surveyor.must("BEGIN")
        if CONTROL:
            [(made,)] = surveyor.must(f"INSERT INTO roads.node (containing_face, geom) VALUES (0, {point}) RETURNING node_id")
        else:
            [(made,)] = surveyor.must(f"SELECT topology.ST_AddIsoNode('roads', NULL, {point})")
        surveyor.must("COMMIT")
        return made

    for x in range(10):
        made, other = add_node(x), node.wire(**LOGIN)
        if other.query("SELECT lastval()").rows:
            wrong.add("a client that has drawn nothing got another's lastval()")
        if surveyor.query("SELECT lastval()").rows != [(made,)]:
            wrong.add("lastval() is not the ID of the client's last row")
        other.close()

    acknowledged = [add_node(x) for x in range(10, 20)]
    server.stop("immediate")
    kept = {row[0] for row in server.start().sql("SELECT node_id FROM roads.node")}
    if lost := [made for made in acknowledged if made not in kept]:
        wrong.add(f"{len(lost)} of the last 10 acknowledged rows are gone after a crash")
    expect(not wrong, "; ".join(sorted(wrong)))


main(case)
