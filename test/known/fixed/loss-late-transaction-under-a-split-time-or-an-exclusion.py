"""A key has the time in whole seconds, split into day and time or as a range that excludes. Three transactions for one device come 1.3 s apart
during a pause. Directly all rows are stored. Through a node each must be stored or get 40001, and none may be skipped.

Control: there is no pause, and no refusal.
"""

import time

from rig import CONTROL, Query, expect, main, same

FORMS = {
    "day_and_time": "); CREATE UNIQUE INDEX ON day_and_time (k, date_trunc('day', at), (at::time(0)))",
    "exclusion": ", EXCLUDE USING gist (int4range(k, k, '[]') WITH &&, tsrange(at, at + '1 s') WITH &&))",
}


def case(site):
    server = site.postgres(fsync="off")
    server.sql(*(f"CREATE TABLE {name} (k int, at timestamp DEFAULT now(){form}" for name, form in FORMS.items()))
    node = site.proxy(server, "--max-hold", "1s")
    rounds = [{name: node.wire() for name in FORMS} for _ in range(3)]
    if not CONTROL:
        node.console("PAUSE")
    for clients in rounds:
        for name, client in clients.items():
            client.send(Query(f"BEGIN; INSERT INTO {name} VALUES (1) ON CONFLICT DO NOTHING; COMMIT"))
        time.sleep(1.3)
    if not CONTROL:
        node.console("RESUME")
    for name in FORMS:
        replies = [clients[name].read() for clients in rounds]
        expect(all("INSERT 0 1" in reply.tags or reply.code == "40001" and not CONTROL for reply in replies), f"{name}: {replies}")
        same(sum(reply.ok for reply in replies), int(server.value(f"SELECT count(*) FROM {name}")), "rows")
        later = node.wire().insist(Query(f"BEGIN; INSERT INTO {name} VALUES (2) ON CONFLICT DO NOTHING; COMMIT"))
        expect("INSERT 0 1" in later.tags, f"{name}: a later transaction gets {later}")


main(case)
