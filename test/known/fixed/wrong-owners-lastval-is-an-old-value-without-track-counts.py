"""With track_counts = off, a client that has drawn from a sequence and then calls pg_stat_force_next_flush() gets that old
value from lastval() and currval() after each later insert, with no error. So it takes an earlier row's ID for that of its new row.

Control: track_counts is on.
Found by a model testing merged writes and sequences.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres(track_counts="on" if CONTROL else "off")
    server.sql("CREATE TABLE t (id serial, v int)")

    def lags(client):
        client.must("INSERT INTO t (v) VALUES (1)")
        client.must("SELECT pg_stat_force_next_flush()")
        found = []
        for ask in ["SELECT lastval()", "SELECT currval('t_id_seq')"] * 2:
            own = client.must("INSERT INTO t (v) VALUES (2) RETURNING id")[0][0]
            reply = client.query(ask)
            found.append(reply.code or int(own) - int(reply.rows[0][0]))
        return found

    same(lags(server.wire()), lags(site.proxy(server).wire()), "how far the values are behind the row's ID")


main(case)
