"""A psycopg 3 pipeline in autocommit ends without an exception, with IDs for rows that were rolled back when its backend died.

Control: the backend is not terminated.
"""

import select

import psycopg

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    server.sql("CREATE TABLE event (id bigserial PRIMARY KEY, body text)")

    def play(endpoint):
        """Returns the IDs that the program takes for stored, and those that are."""
        server.sql("TRUNCATE event")
        client, ids = psycopg.connect(endpoint.url(), autocommit=True), []
        try:
            with client.pipeline():
                cursors = [client.execute("INSERT INTO event (body) VALUES (%s) RETURNING id", [body]) for body in "ab"]
                ids = [cursor.fetchone()[0] for cursor in cursors]
                if not CONTROL:
                    writers = "FROM pg_locks WHERE relation = 'event'::regclass AND mode = 'RowExclusiveLock'"
                    if not server.sql(f"SELECT pg_terminate_backend(pid, 5000) {writers}"):
                        raise RuntimeError("no backend had the pipeline's transaction")
                    select.select([client], [], [], 2)  # the program works on, until the news is in its socket
        except psycopg.Error:
            if CONTROL or not ids:
                raise
            ids = []
        return ids, [int(row[0]) for row in server.sql("SELECT id FROM event ORDER BY id")]

    confirmed, stored = play(server)
    if confirmed != stored:
        raise RuntimeError(f"a direct client was confirmed {confirmed}, and {stored} are stored")
    confirmed, stored = play(node)
    expect(confirmed == stored, f"the pipeline ended without an exception and gave the IDs {confirmed}, but the table has {stored}")


main(case)
