"""A job queue has one insert for all jobs. Only if the caller asks for throttling does it put a rounded time into a partial unique key.
An ordinary job passes NULL there, so no time is in any key of its row, and it can never be skipped. A node refuses it all the same, with
40001 "its time would decide a conflict", whenever it has been held a little: by a crowd that outnumbers the backends, or by a short PAUSE.

Control: the insert stores NULL as the slot, as the ordinary jobs do anyway, without the CASE.
Found by a model testing real clients.
"""

import threading
import time

from rig import CONTROL, main, same

SLOT = "CASE WHEN $3::int IS NOT NULL THEN 'epoch'::timestamp + interval '1 second' * ($3 * floor(date_part('epoch', now()) / $3)) END"
SEND = f"""INSERT INTO jobs (queue, payload, slot, tries) SELECT j.queue, j.payload, j.slot, q.tries
FROM (SELECT $1::text AS queue, $2::text AS payload, {"NULL::timestamp AS slot, $3::int" if CONTROL else SLOT + " AS slot"}) j JOIN queues q ON q.name = j.queue
ON CONFLICT DO NOTHING RETURNING id"""
CLIENTS, JOBS = 150, 40


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE queues (name text PRIMARY KEY, tries int)",
        "INSERT INTO queues VALUES ('mail', 3)",
        "CREATE TABLE jobs (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), queue text, payload text, slot timestamp, tries int)",
        "CREATE UNIQUE INDEX ON jobs (queue, slot) WHERE slot IS NOT NULL",
    )

    def failures(endpoint, meanwhile=lambda: None):
        failed = []

        def send(client):
            for n in range(JOBS):
                if (reply := client.execute(SEND, "mail", n, None)).tags != ["INSERT 0 1"]:
                    failed.append(reply.code)
                time.sleep(0.05)
            client.close()

        threads = [threading.Thread(target=send, args=(endpoint.wire(),)) for _ in range(CLIENTS)]
        for thread in threads:
            thread.start()
        meanwhile()
        for thread in threads:
            thread.join()
        return {code: failed.count(code) for code in set(failed)}

    def pause():
        time.sleep(0.5)
        node.console("PAUSE")
        time.sleep(0.1)
        node.console("RESUME")

    direct = failures(server)
    node = site.proxy(server)
    same(direct, failures(node), f"errors of {CLIENTS * JOBS} ordinary jobs, with no fault")
    same(direct, failures(node, pause), f"errors of {CLIENTS * JOBS} ordinary jobs, across a pause of 0.1 s")


main(case)
