"""A backend that has compiled a `%TYPE` whose column is then widened serves no other client, even one whose old password opens no other.

Control: the password is not changed.
"""

import psycopg2

from rig import CONTROL, Bug, expect, main


def case(site):
    server = site.postgres(hba="host all postgres all trust\nhost all all all scram-sha-256\n")
    server.sql(
        "CREATE ROLE app LOGIN PASSWORD 'first'; CREATE TABLE payment (amount numeric(9, 1))",
        "CREATE FUNCTION rounded(n numeric) RETURNS numeric LANGUAGE plpgsql AS 'DECLARE a payment.amount%TYPE := n; BEGIN RETURN a; END'",
    )
    node = site.proxy(server)
    first, second = (psycopg2.connect(node.url("app", password="first")).cursor() for _ in range(2))
    if not CONTROL:
        server.sql("ALTER ROLE app PASSWORD 'second'")
    first.execute("SELECT rounded(1.234)")
    server.sql("ALTER TABLE payment ALTER amount TYPE numeric(9, 2)")
    first.connection.commit()
    try:
        second.execute("SELECT rounded(1.234)::text")
    except psycopg2.Error as error:
        raise Bug(f"the other client got {error}") from None
    expect(second.fetchone() == ("1.23",), "a client that had never called the function got the old rounding")


main(case)
