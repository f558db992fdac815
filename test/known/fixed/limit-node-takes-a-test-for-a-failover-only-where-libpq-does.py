"""The provisos in failover.md: no server can tell these from a failover or a restart, so libpq takes the wrong one too.
A node may go only where libpq goes, and must first end each client whose row is not there.
"""

import contextlib

import psycopg2

from rig import HOST, expect, main, same, until


class Pair:
    """A primary behind a link, a standby and a backup."""

    def __init__(self, site):
        self.site, self.primary = site, site.postgres(autovacuum="off", fsync="off")
        self.primary.sql("CREATE TABLE t (v text)")
        self.standby, self.link = self.primary.backup(standby=True).start(), site.relay(self.primary)
        self.url = f"postgres://postgres@{HOST}:{self.link.port},{HOST}:{self.standby.port}/postgres?sslmode=disable"
        self.copy, self.node = self.primary.backup(), site.proxy(self.url)
        self.client = self.node.wire()

    def write_past_the_standby(self):
        self.standby.sql("ALTER SYSTEM SET primary_conninfo = ''", "SELECT pg_reload_conf()")
        assert until(lambda: not self.standby.sql("SELECT FROM pg_stat_wal_receiver"), 60)
        self.client.must("INSERT INTO t VALUES ('mine')")


def promoted_just_before_the_primary_stops(pair):
    pair.standby.promote()
    pair.primary.stop("immediate")


def promoted_in_a_pause(pair):
    pair.node.console("PAUSE")
    pair.standby.promote()
    pair.primary.stop()
    pair.node.console("RESUME")


def promoted_while_the_primary_is_out_of_reach(pair):
    pair.link.target = pair.site.port()
    pair.link.cut()
    pair.standby.promote()


def promoted_while_the_primary_needs_it(pair):
    pair.primary.sql("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
    pair.standby.promote()
    pair.primary.stop("immediate")


def restored_and_written_past_its_standby(pair):
    copy = pair.copy.start()
    copy.sql(*["INSERT INTO t VALUES ('a test')", "SELECT pg_switch_wal()"] * 3)
    pair.primary.stop()
    pair.link.target = copy.port


def attempt(site, fault):
    pair = Pair(site)
    pair.write_past_the_standby()
    fault(pair)
    node = pair.node
    assert until(lambda: (len(node.taken()) == 2 and node.ready()) or node.awaits_operator(), 60), node.get("/readyz")
    if len(node.taken()) == 2:
        url = pair.url.replace(f":{pair.link.port},", f":{pair.link.target},")  # libpq gives up at a link that accepts and closes
        with contextlib.closing(psycopg2.connect(url, target_session_attrs="read-write")) as direct, direct.cursor() as cursor:
            cursor.execute("SHOW port")
            same(cursor.fetchone()[0], node.value("SHOW port"), f"the server, if {fault.__name__}")
        expect(not pair.client.query("TABLE t").ok, f"the client has outlived its row, if {fault.__name__}")


def case(site):
    attempt(site, promoted_just_before_the_primary_stops)
    attempt(site, promoted_in_a_pause)
    attempt(site, promoted_while_the_primary_is_out_of_reach)
    attempt(site, promoted_while_the_primary_needs_it)
    attempt(site, restored_and_written_past_its_standby)


main(case)
