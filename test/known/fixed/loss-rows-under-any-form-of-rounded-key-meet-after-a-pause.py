"""Each table's key has the time in whole seconds, in a form of its own. Three rows for one device come 2.3 s apart during a pause.
Directly all are stored. Through a node two got INSERT 0 0, wherever the planner did not know the form.
A row whose time is the running clock's may be refused, and must then be stored once when it is sent again.

Control: there is no pause.
"""

import time

from rig import CONTROL, Query, main, same

KEY, INDEX, EXACT = ", UNIQUE (k, at))", "); CREATE UNIQUE INDEX ON @ ", "(k int, at timestamp DEFAULT now()"
PARTITIONED = ") PARTITION BY LIST (k); CREATE TABLE @_all PARTITION OF @ DEFAULT"
FORMS = {
    "cast_in_index": EXACT + INDEX + "(k, (at::timestamp(0)))",
    "bin_in_index": EXACT + INDEX + "(k, date_bin('2 s', at, '2000-01-01'))",
    "day_and_time": EXACT + INDEX + "(k, date_trunc('day', at), (at::time(0)))",
    "own_index": EXACT + PARTITIONED + "; CREATE UNIQUE INDEX ON @_all (k, (at::timestamp(0)))",
    "exclusion": EXACT + ", EXCLUDE USING gist (int4range(k, k, '[]') WITH &&, tsrange(at, at + '1 s') WITH &&))",
    "a_range": "(k int, at tstzrange DEFAULT tstzrange(now(), now() + '1 s'), EXCLUDE USING gist (at WITH &&))",
    "generated": EXACT + ", slot text GENERATED ALWAYS AS (k::text || floor(extract(epoch FROM at) * 1)::text) STORED UNIQUE)",
    "a_domain": "(k int, at seconds" + KEY,
    "to_char": "(k int, at text DEFAULT to_char(now(), 'YYYY-MM-DD SSSS')" + KEY,
    "a_hash": "(k int, at uuid DEFAULT md5(clock_timestamp()::timestamp(0)::text)::uuid" + KEY,
    "hour_too": "(k int, hour timestamptz DEFAULT date_trunc('hour', now()), at timestamp(0) DEFAULT now(), UNIQUE (k, hour, at))",
    "a_null": "(k int, channel int, at timestamp(0) DEFAULT now(), UNIQUE NULLS NOT DISTINCT (k, channel, at))",
    "a_trigger": "(k int, at bigint" + KEY + "; CREATE TRIGGER stamp BEFORE INSERT ON @ FOR EACH ROW EXECUTE FUNCTION stamp()",
    "a_label": "(k int, label text UNIQUE); CREATE TRIGGER label BEFORE INSERT ON @ FOR EACH ROW EXECUTE FUNCTION label()",
}
RUNNING = ("a_hash", "a_trigger", "a_label")


def insert(name):
    return Query(f"INSERT INTO {name} VALUES (1{', NULL' if name == 'a_null' else ''}) ON CONFLICT DO NOTHING")


def case(site):
    server = site.postgres(fsync="off")
    server.sql(
        "CREATE DOMAIN seconds AS numeric(12) DEFAULT extract(epoch FROM now())",
        "CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.at := extract(epoch FROM clock_timestamp()); RETURN NEW; END'",
        "CREATE FUNCTION label() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.label := NEW.k || to_char(clock_timestamp(), ' SSSS'); RETURN NEW; END$$",
        *(f"CREATE TABLE @ {form}".replace("@", name) for name, form in FORMS.items()),
    )
    node = site.proxy(server, "--max-hold", "1s")
    rounds = [{name: node.wire() for name in FORMS} for _ in range(3)]
    if not CONTROL:
        node.console("PAUSE")
    for n, clients in enumerate(rounds):
        time.sleep(2.3 if n else 0)  # the device's own pace
        for name, client in clients.items():
            client.send(insert(name))
        node.await_writes((n + 1) * len(FORMS))
    if not CONTROL:
        node.console("RESUME")
    replies = [{name: client.read() for name, client in clients.items()} for clients in rounds]
    for clients, got in zip(rounds, replies):
        refused = [name for name in RUNNING if got[name].code == "40001"]
        time.sleep(1.1 if refused else 0)  # the device's own pace
        got.update({name: clients[name].send(insert(name)).read() for name in refused})
    same([], sorted({name for got in replies for name, reply in got.items() if reply.tags != ["INSERT 0 1"]}), "forms that lose rows")
    same([], [name for name in FORMS if server.value(f"SELECT count(*) FROM {name}") != "3"], "forms with another number of rows")


main(case)
