"""An insert's trigger computes for a third of a second. With a `statement_timeout` of 50 ms a direct client gets 57014; through a node the row is stored.

Control: the insert is in a transaction, and so passes through.
"""

import time

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE t (rounds int, digest text)",
        "CREATE FUNCTION stretch() RETURNS trigger LANGUAGE plpgsql AS $$"
        "BEGIN FOR i IN 1..NEW.rounds LOOP NEW.digest := md5(NEW.digest); END LOOP; RETURN NEW; END$$",
        "CREATE TRIGGER stretch BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION stretch()",
    )
    began = time.monotonic()
    server.sql("INSERT INTO t VALUES (200000, 'x')")
    rounds = int(200000 * 0.3 / (time.monotonic() - began))

    def outcome(endpoint):
        client = endpoint.wire()
        for _ in range(3):
            client.must("INSERT INTO t VALUES (1, 'x')")
        client.must("SET statement_timeout = '50ms'")
        if CONTROL:
            client.must("BEGIN")
        return client.query(f"INSERT INTO t VALUES ({rounds}, 'x')").code or "stored"

    same(outcome(server), outcome(site.proxy(server)), "outcome")


main(case)
