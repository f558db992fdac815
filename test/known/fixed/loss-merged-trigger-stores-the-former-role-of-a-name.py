"""After a role's name has passed to another role, new clients' merged rows still get the former one from a trigger.

    NEW.assignee := 'on_call'::regrole;    -- the column is an oid

Directly a new connection stores the role that is now called `on_call`. Through a node its rows go to `retired`, for up to
a minute. So it is after a role is dropped and made again, and with PostgreSQL 19's 'x'::regdatabase.

Control: to_regrole('on_call'), which looks the name up at each call.
Found by a model testing transactions and PostgreSQL 19.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main

ON_CALL = "to_regrole('on_call')" if CONTROL else "'on_call'::regrole"


def write(clients, label):
    for client in clients:
        client.send(Parse("INSERT INTO jobs (label) VALUES ($1)"), Bind(label), Execute(), SYNC)
    for client in clients:
        assert client.read().ok
    time.sleep(0.05)


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql(
        "CREATE ROLE on_call; CREATE ROLE relief; CREATE TABLE jobs (label text, assignee oid)",
        f"CREATE FUNCTION assign() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.assignee := {ON_CALL}; RETURN NEW; END$$",
        "CREATE TRIGGER assign BEFORE INSERT ON jobs FOR EACH ROW EXECUTE FUNCTION assign()",
    )
    node = site.proxy(server)
    old = [node.wire() for _ in range(20)]
    for _ in range(40):
        write(old, "old")
    server.sql("ALTER ROLE on_call RENAME TO retired; ALTER ROLE relief RENAME TO on_call")
    write([server.wire()], "direct")
    for _ in range(10):
        write(old, "old")
        write([node.wire() for _ in range(8)], "new")
    stored = "SELECT assignee::regrole, count(*) FROM jobs WHERE label = '{}' GROUP BY 1 ORDER BY 1"
    assert server.sql(stored.format("direct")) == [("on_call", "1")]
    new = server.sql(stored.format("new"))
    expect(new == [("on_call", "80")], f"the rows of clients that connected after the swap went to {new}; directly to on_call")


main(case)
