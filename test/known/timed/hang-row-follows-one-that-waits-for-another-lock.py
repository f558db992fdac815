"""A trigger counts rows in a table of shards, by a computed key. One shard is locked for long, and a row waits for it. Another row needs a second shard, which is locked for 4.5 s.
Directly it is stored when that lock goes. Through a node it stays for seconds more, though backends are free.

Control: no row waits for the first shard.
Found by a model testing rows that wait for locks.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main

INSERT = "INSERT INTO t VALUES ($1)"


def case(site):
    server = site.postgres(autovacuum="off", fsync="off")
    server.sql("""CREATE TABLE t (k int); CREATE TABLE shards (k int PRIMARY KEY, n int); INSERT INTO shards SELECT generate_series(0, 3), 0;
        CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$DECLARE s int := NEW.k % 4; BEGIN UPDATE shards SET n = n + 1 WHERE k = s; RETURN NULL; END$$;
        CREATE TRIGGER f AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION f()""")
    node, long, short, late = site.proxy(server), server.wire(), server.wire(), []
    first, second = node.wire(), node.wire()
    node.await_merge(lambda: second.execute(INSERT, 1))
    long.must("BEGIN; UPDATE shards SET n = n WHERE k = 0")
    if not CONTROL:
        first.send(Parse(INSERT), Bind(0), Execute(), SYNC)
    time.sleep(0.5)
    for hold in 3, 4.5, 7:
        short.must("BEGIN; UPDATE shards SET n = n WHERE k = 1")
        second.send(Parse(INSERT), Bind(1), Execute(), SYNC)
        time.sleep(hold)
        short.must("COMMIT")
        freed = time.monotonic()
        assert second.read().ok
        late.append(round(time.monotonic() - freed, 1))
    expect(max(late) < 1, f"the row was stored {late} s after its lock had gone")
    return late


main(case)
