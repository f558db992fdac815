"""A trigger refuses a bad row by RAISE query_canceled. One such row is in a batch of 30. The node sends the batch again and again until
park-timeout has passed, and then good rows get 53000, as does the bad one in place of its own error. With the default of 30 s, 19 rows
failed, and the tries used up 3.6 million IDs. Directly the bad row gets 57014 at once, and the others are stored.

Who meets it: plain use of an uncommon choice of SQLSTATE, in a trigger or in a check's function. It takes over eight rows in a shared
statement. The pause only makes sure of that, and the short park-timeout only saves time.
Control: the trigger raises check_violation.
"""

from collections import Counter

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main, until

INSERT = "INSERT INTO payment (amount) VALUES ($1) RETURNING id"
AMOUNTS = [-1 if i == 7 else 10 for i in range(30)]


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE payment (id serial PRIMARY KEY, amount int)",
        f"""CREATE FUNCTION vet() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
          IF NEW.amount < 0 THEN RAISE {"check_violation" if CONTROL else "query_canceled"}; END IF; RETURN NEW; END$$""",
        "CREATE TRIGGER vet BEFORE INSERT ON payment FOR EACH ROW EXECUTE FUNCTION vet()",
    )
    node = site.proxy(server, "--park-timeout", "8s")
    clients, direct = [node.wire() for _ in AMOUNTS], server.wire()
    wanted = [direct.execute(INSERT, amount).code for amount in AMOUNTS]
    for _ in range(3):
        assert clients[0].execute(INSERT, 10).ok

    node.console("PAUSE")
    for client, amount in zip(clients, AMOUNTS):
        client.send(Parse(INSERT), Bind(amount), Execute(), SYNC)
    until(lambda: f"pgcarpool_parked_rows {len(AMOUNTS)}\n" in node.get("/metrics")[1], 3)
    node.console("RESUME")
    got = [client.read().code for client in clients]
    drawn = server.value("SELECT last_value FROM payment_id_seq")
    expect(got == wanted, f"errors: direct {dict(Counter(wanted))}, through the proxy {dict(Counter(got))}, with {drawn} IDs drawn")


main(case)
