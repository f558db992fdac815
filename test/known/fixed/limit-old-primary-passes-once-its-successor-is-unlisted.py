"""A node whose list lacks the true primary takes an old one that has come back, as libpq does. With that host listed, it does not."""

import psycopg2

from rig import HOST, expect, main, until


def url(*servers):
    return "postgres://postgres@" + ",".join(f"{HOST}:{server.port}" for server in servers) + "/postgres?sslmode=disable"


def case(site):
    old = site.postgres(fsync="off")
    successor = old.backup(standby=True).start()
    old.stop()
    successor.promote()
    old.start()
    psycopg2.connect(url(old), target_session_attrs="read-write").close()
    site.proxy(url(old))
    node = site.proxy(url(old, successor), wait=False)
    assert until(lambda: node.ready() or node.awaits_operator(), 60)
    expect(old.port not in node.taken(), "a node that lists both has taken the old primary")


main(case)
