"""After a role's password is changed or expires, one insert whose trigger has an enum or domain variable ends all of that role's connected clients with 28P01.

Control: the variable is of type text.
"""

import psycopg

from rig import CONTROL, HOST, main, same

HBA = "host all postgres 127.0.0.1/32 trust\nhost all all 127.0.0.1/32 scram-sha-256\n"


def answer(client, sql):
    try:
        return client.execute(sql).statusmessage
    except psycopg.Error as error:
        return error.sqlstate or "closed"


def case(site):
    server = site.postgres(hba=HBA)
    server.sql(
        "CREATE ROLE app LOGIN; CREATE TYPE status AS ENUM ('new'); CREATE TABLE orders (state text); GRANT ALL ON orders TO app",
        f"CREATE FUNCTION vet() RETURNS trigger LANGUAGE plpgsql AS $$DECLARE s {'text' if CONTROL else 'status'} := NEW.state; BEGIN RETURN NEW; END$$",
        "CREATE TRIGGER vet BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION vet()",
    )

    def play(target):
        server.sql("ALTER ROLE app PASSWORD 'first'")
        writer, bystander = (psycopg.connect(host=HOST, port=target.port, user="app", password="first", dbname="postgres", autocommit=True) for _ in "ab")
        server.sql("ALTER ROLE app PASSWORD 'second'")
        return [answer(writer, "INSERT INTO orders VALUES ('new')") for _ in range(4)] + [answer(bystander, "SELECT 2")]

    same(play(server), play(site.proxy(server)))


main(case)
