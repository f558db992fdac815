"""While the disk is full, a merged insert whose trigger notifies gets 08007 and loses its session. Directly it gets 53100, and goes on.

A commit writes its notifications to pg_notify/ first, so on a full disk the ERROR 53100 comes at the Sync, and the transaction is rolled back.
The server and the backend are well, and say so with ReadyForQuery. Yet the whole batch is called uncertain, and all its clients are ended.

Control: the table is in no-merge, so the same insert passes through, and gets 53100.
Found by a model testing the core with full disks.
"""

import os
import subprocess
import threading

from rig import CONTROL, Server, Skip, main, same

INSERT = "INSERT INTO jobs (note) VALUES ($1)"


def case(site):
    server = Server(site)
    os.mkdir(disk := f"{server.home}/disk")
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=120m,mode=1777", "repro", disk], capture_output=True, check=False).returncode:
        raise Skip("cannot mount a tmpfs")
    site.defer(lambda: (server.stop("immediate"), subprocess.run(["umount", "-l", disk], check=False)))
    server.data = f"{disk}/data"
    server.program("initdb", "-N", "-A", "trust", "-U", "postgres", "-E", "UTF8", "--locale=C", "-D", server.data)
    server.configure(shared_buffers="32MB", autovacuum="off")
    server.start().sql(
        """CREATE TABLE jobs (id bigserial PRIMARY KEY, note text);
        CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS
          $$BEGIN PERFORM pg_notify('jobs', row_to_json(NEW)::text); RETURN NULL; END$$;
        CREATE TRIGGER tell AFTER INSERT ON jobs FOR EACH ROW EXECUTE FUNCTION tell()"""
    )
    node = site.proxy(server, *(["--no-merge", "jobs"] if CONTROL else []))
    listener = server.wire()
    listener.must("LISTEN jobs")
    threading.Thread(target=lambda: listener.read(timeout=100), daemon=True).start()
    note = "x" * 3000  # it compresses, so the table's one page has room, while the queue of notifications grows

    def first_failure(client):
        for _ in range(5):
            assert client.execute(INSERT, note).ok
        subprocess.run(["dd", "if=/dev/zero", f"of={disk}/ballast", "bs=4k"], capture_output=True, check=False)
        failure = next(reply for _ in range(500) if not (reply := client.execute(INSERT, note)).ok)
        os.remove(f"{disk}/ballast")
        return failure.code, "goes on" if client.query("SELECT 1").ok else "is ended"

    proxied = first_failure(node.wire())
    same(first_failure(server.wire()), proxied, "an insert on a full disk, and then its session")


main(case)
