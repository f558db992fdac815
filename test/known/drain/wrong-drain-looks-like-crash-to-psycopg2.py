"""A busy psycopg2 client of a draining node never sees 57P01, only a close, which the manual says to treat as an uncertain outcome.

Control: the clients have finished before the signal is sent.
"""

import itertools
import signal
import threading

import psycopg2

from rig import CONTROL, expect, main, until

CLIENTS = 10


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE event (n int PRIMARY KEY)")
    node = site.proxy(server)
    numbers, errors, stopping = itertools.count(), [], threading.Event()

    def work(connection):
        connection.autocommit = True
        try:
            while not (CONTROL and stopping.is_set()):
                connection.cursor().execute("INSERT INTO event (n) VALUES (%s)", [next(numbers)])
        except psycopg2.Error as error:
            errors.append(error)

    workers = [threading.Thread(target=work, args=[psycopg2.connect(node.url())]) for _ in range(CLIENTS)]
    for worker in workers:
        worker.start()
    if not until(lambda: int(server.value("SELECT count(*) FROM event")) > 500) or errors:
        raise RuntimeError(f"the load did not run: {errors}")
    stopping.set()
    if not CONTROL:
        node.signal(signal.SIGTERM)
    for worker in workers:
        worker.join()

    untold = [error for error in errors if error.pgcode != "57P01"]
    expect(not untold, f"{len(untold)} of {CLIENTS} clients cannot tell whether their last insert ran: {untold[:1]}")


main(case)
