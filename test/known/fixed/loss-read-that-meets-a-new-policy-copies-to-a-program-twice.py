"""A migration gives a table a policy whose function logs each access by COPY TO PROGRAM, which a read-only transaction allows and no rollback undoes.
Merged reads that wait for the migration run it in their convoy, and again alone. With dblink or pg_logical_emit_message they get 40001 instead.
The released program has this too.

Control: the migration has committed before the reads are sent.
Found by a model testing the fixes for merged reads.
"""

import pathlib
import time

from rig import CONTROL, Query, expect, main, same


def case(site):
    server = site.postgres(autovacuum="off", fsync="off")
    log = pathlib.Path(server.home, "accesses")
    server.sql(f"""CREATE ROLE app LOGIN; CREATE FUNCTION logged(id int) RETURNS bool SECURITY DEFINER LANGUAGE plpgsql AS $$BEGIN
        COPY (SELECT 1) TO PROGRAM 'cat >> {log}'; RETURN true; END$$""")
    node, admin, twice = site.proxy(server, "--max-backends", "60", "--convoy-from", "0"), server.wire(), []
    for turn in range(6):
        crowd, table = [node.wire(user="app") for _ in range(10)], f"users_{turn}"
        read = Query(f"SELECT id FROM {table} WHERE id = 1")
        admin.must(f"CREATE TABLE {table} AS SELECT 1 AS id; GRANT SELECT ON {table} TO app")
        for _ in range(30):
            for client in [client.send(read) for client in crowd]:
                client.read()
        log.unlink(missing_ok=True)
        admin.must(f"BEGIN; ALTER TABLE {table} ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON {table} USING (logged(id)); {'COMMIT' if CONTROL else ''}")
        for client in crowd:
            client.send(read)
        time.sleep(0.001 * (turn % 3))
        admin.must("COMMIT")
        replies = [client.read() for client in crowd]
        expect(all(reply.rows == [("1",)] or reply.code == "40001" and not CONTROL for reply in replies), f"{replies}")
        if (count := len(log.read_text().splitlines())) > len(crowd):
            twice.append(count)
        for client in crowd:
            same([("1",)], client.send(read).read().rows, "the next read")
            client.close()
    expect(not twice, f"10 reads were logged {twice} times")


main(case)
