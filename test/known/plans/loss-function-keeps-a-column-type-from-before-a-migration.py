"""A column is widened, and the application reconnects: a function with a %TYPE variable still rounds its amounts to the old scale.

Control: no client calls the function before the migration.
"""

import time

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()

    def play(endpoint):
        server.sql(
            "DROP TABLE IF EXISTS payment CASCADE",
            "CREATE TABLE payment (amount numeric(10, 2))",
            """CREATE OR REPLACE FUNCTION pay(given numeric) RETURNS void LANGUAGE plpgsql AS
            $$DECLARE due payment.amount%TYPE := given; BEGIN INSERT INTO payment VALUES (due); END$$""",
        )
        bystander, old = endpoint.wire(), endpoint.wire()
        for _ in range(3):
            old.must("SELECT 2" if CONTROL else "SELECT pay(1.25)")
            time.sleep(0.1)  # so that the next statement finds the same backend free
        old.close()
        server.sql("ALTER TABLE payment ALTER amount TYPE numeric(12, 4)", "DELETE FROM payment")
        for _ in range(3):
            endpoint.sql("SELECT pay(0.0049)")
        bystander.close()
        return server.sql("TABLE payment")

    direct = play(server)
    if direct != [("0.0049",)] * 3:
        raise RuntimeError(direct)
    same(direct, play(site.proxy(server)), "stored amounts")


main(case)
