"""A function declares a variable by %TYPE of a temporary table, which each client makes for itself. One client gets the other's type.

Here a numeric amount passes through the other client's float8, and loses digits.

Who meets it: contrived. The clients' temporary tables must have one name and different types, and be ON COMMIT DROP.
Control: both tables have the same type.
"""

from rig import CONTROL, main, same

AMOUNT = "12345678901234567.89"


def case(site):
    server = site.postgres()
    server.sql(
        "SET check_function_bodies = off",
        "CREATE FUNCTION total() RETURNS text LANGUAGE plpgsql AS 'DECLARE t staged.amount%TYPE; BEGIN SELECT sum(amount) INTO t FROM staged; RETURN t; END'",
    )

    def totals(endpoint):
        clients = [(endpoint.wire(), "numeric"), (endpoint.wire(), "numeric" if CONTROL else "float8")]
        call = "BEGIN; CREATE TEMP TABLE staged (amount {}) ON COMMIT DROP; INSERT INTO staged VALUES ({}); SELECT total(); COMMIT"
        return [client.must(call.format(kind, AMOUNT))[0][0] for client, kind in clients * 3]

    same(totals(server), totals(site.proxy(server, "--max-backends", 4)))  # so that both meet on one backend


main(case)
