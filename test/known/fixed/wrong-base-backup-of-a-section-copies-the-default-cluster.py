"""With a second cluster in a section, physical replication through the node goes to the default cluster, with no error or warning.

A standby, and `pg_basebackup` before 17, ask for the database "replication" whatever their dbname. So a backup of one cluster copied another.
Such a client must be refused, unless an upstream lists that name or all upstreams are of one cluster.

Control: the section lists that name.
Found by a model testing the operator's tools.
"""

from rig import CONTROL, PGCARPOOL, Node, main, same, until

SYSTEM = "SELECT system_identifier FROM pg_control_system()"


def case(site):
    shop, billing = site.postgres(), site.postgres()
    billing.stop()
    billing.data += "-own"
    billing.program("initdb", "-N", "-A", "trust", "-U", "postgres", "-E", "UTF8", "--locale=C", "-D", billing.data)  # the rig's clusters are copies of one
    billing.configure()
    billing.start()
    names = {shop.value(SYSTEM): "shop", billing.value(SYSTEM): "billing"}
    assert len(names) == 2

    def reached(second, listed):
        config = site.write("node.toml", f'upstream = "{shop.url()}"\n[upstreams.second]\nupstream = "{second.url()}"\ndatabases = ["{listed}"]\n')
        node = Node(site, "", ())
        node.command = [PGCARPOOL, "serve", "--config", config, *node.command[-4:]]
        node.start()
        assert until(lambda: node.get("/readyz/default")[0] == node.get("/readyz/second")[0] == 200)
        try:
            return names[node.value("IDENTIFY_SYSTEM", database="replication", replication="true")]
        except Exception as refusal:
            return "refused" if "3D000" in str(refusal) else refusal

    same(["billing", "shop"], [reached(billing, "replication"), reached(shop, "invoices")])
    if not CONTROL:
        same("refused", reached(billing, "invoices"))


main(case)
