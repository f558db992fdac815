"""A binary array without NULLs is stored and returned as one that has NULLs, if another client's array in its batch has one.

Control: no client's array has a NULL.
"""

import struct
import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same

INSERT = "INSERT INTO sample (id, readings) VALUES ($1, $2) RETURNING readings"


def array(*numbers):
    elements = (struct.pack("!i", -1) if number is None else struct.pack("!ii", 4, number) for number in numbers)
    return struct.pack("!5i", 1, None in numbers, 23, len(numbers), 1) + b"".join(elements)


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE sample (id int, readings int[])")
    node = site.proxy(server)

    def insert(client, number):
        readings = array(1, None if number % 2 and not CONTROL else 2, 3)
        return client.send(Parse(INSERT), Bind(number, readings, formats=(0, 1), results=(1,)), Execute(), SYNC)

    def play(endpoint):
        clients, locker = [endpoint.wire() for _ in range(10)], server.wire()
        insert(clients[0], 0).read()
        locker.must("BEGIN; TRUNCATE sample")  # so that the rows arrive together
        for number, client in enumerate(clients):
            insert(client, number)
        time.sleep(0.3)
        locker.must("COMMIT")
        replies = [client.read() for client in clients]
        if not all(reply.ok for reply in replies):
            raise RuntimeError(f"an insert failed: {replies}")
        flags = [ord(reply.rows[0][0][7]) for reply in replies]
        return flags, [int(size) for (size,) in server.sql("SELECT pg_column_size(readings) FROM sample ORDER BY id")]

    same(play(server), play(node), "returned has-NULL flags and stored sizes")


main(case)
