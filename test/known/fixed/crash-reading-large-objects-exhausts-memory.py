"""Four clients that each read a large object of 150 MB, with psycopg2's lobject().read(), take a node past 1 GB, where a memory cap kills it.

libpq's lo_read and JDBC's LargeObject use the protocol's FunctionCall. Its result is not streamed, and no budget counts it. One read of
200 MB grows a node to 570 MB, and it still has that five seconds later.
Who meets it: plain use: files that are kept as large objects.
Control: the same bytes are read by SELECT lo_get(..), which is streamed.
"""

import concurrent.futures
import contextlib
import threading
import time

import psycopg2

from rig import CONTROL, expect, main

CAP = 1024  # megabytes, as in packaging/helm/values.yaml
CLIENTS, SIZE, OID = 4, 150_000_000, 4242


def cap_memory(node):
    with contextlib.suppress(OSError):  # the node has ended
        while node.megabytes() <= CAP:
            time.sleep(0.005)
        node.process.kill()


def case(site):
    server = site.postgres(fsync="off")
    server.wire(timeout=60).must(f"SELECT lo_from_bytea({OID}, repeat('x', {SIZE})::bytea)")
    node = site.proxy(server, env={"GOMEMLIMIT": f"{CAP * 9 // 10}MiB"})
    threading.Thread(target=cap_memory, args=(node,), daemon=True).start()
    bystander, together, files = node.wire(), threading.Barrier(CLIENTS), []

    def read(_):
        connection = psycopg2.connect(node.url())
        file, cursor = connection.lobject(OID, "rb"), connection.cursor()
        files.append(file)  # closing it on a broken connection would print an error
        together.wait()
        try:
            if not CONTROL:
                return len(file.read())
            cursor.execute(f"SELECT encode(lo_get({OID}), 'escape')")
            return SIZE
        except psycopg2.Error as error:
            return str(error)

    with concurrent.futures.ThreadPoolExecutor(CLIENTS) as threads:
        sizes = list(threads.map(read, range(CLIENTS)))
    other = bystander.query("SELECT 2")
    expect(node.alive() and other.ok, f"the node grew past {CAP} MB and was killed; another client got: {other}")
    expect(sizes == [SIZE] * CLIENTS, f"the reads gave {sizes}")
    return f"the node has {node.megabytes()} MB"


main(case)
