"""With synchronous_commit=off, a crash loses an acknowledged insert into a table with a trigger, or one in an explicit transaction.

Control: the server has synchronous_commit=on.
"""

from rig import CONTROL, expect, main

WAYS = {
    "a lone insert into a table with a trigger": ("audited", ["INSERT INTO audited VALUES (1)"]),
    "an explicit transaction": ("plain", ["BEGIN", "INSERT INTO plain VALUES (1)", "COMMIT"]),
}


def case(site):
    server = site.postgres(synchronous_commit="on" if CONTROL else "off", wal_writer_delay="10s", autovacuum="off")
    server.sql(
        "CREATE TABLE plain (n int)",
        "CREATE TABLE audited (n int, at timestamptz)",
        "CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.at = now(); RETURN NEW; END'",
        "CREATE TRIGGER stamp BEFORE INSERT ON audited FOR EACH ROW EXECUTE FUNCTION stamp()",
    )

    def survives(endpoint, table, statements):
        server.sql(f"TRUNCATE {table}", "CHECKPOINT")
        client = endpoint.wire()
        for statement in statements:
            client.must(statement)
        server.stop("immediate")
        return server.start().value(f"SELECT count(*) FROM {table}") == "1"

    if not CONTROL and all(survives(server, *WAYS["an explicit transaction"]) for _ in range(3)):
        raise RuntimeError("the crash loses no asynchronous commit, so it tests nothing")
    lost = [way for way, work in WAYS.items() if not survives(site.proxy(server), *work)]
    expect(not lost, f"acknowledged, and gone after the crash: {'; '.join(lost)}")


main(case)
