"""A node serves one cluster, with a second section for its standby, as in upstreams.md. The standby is down when the node starts.
pg_basebackup through the node, as for building that standby anew, gets 3D000 "does not say which of pgcarpool's clusters it means". The release serves it.

Control: the standby is up.
Found by a model testing the fixes to lending and routing.
"""

from rig import CONTROL, HOST, Server, expect, main, until


def case(site):
    server = site.postgres()
    standby = server.backup(standby=True)
    if CONTROL:
        standby.start()
    config = site.write(
        "node.toml",
        f"""[upstreams.reads]
upstream = "postgres://postgres@{HOST}:{server.port},{HOST}:{standby.port}/postgres?sslmode=disable"
standby = true
databases = ["replica=postgres"]
""",
    )
    node = site.proxy(server, "--config", config)
    assert until(lambda: node.get("/readyz/reads")[0] == 200, 15 if CONTROL else 3) or not CONTROL
    node.sql("SELECT 1")
    copy = Server(site)
    try:
        copy.program("pg_basebackup", "-h", HOST, "-p", node.port, "-U", "postgres", "-N", "-c", "fast", "-D", copy.data)
    except RuntimeError as error:
        expect(False, str(error))


main(case)
