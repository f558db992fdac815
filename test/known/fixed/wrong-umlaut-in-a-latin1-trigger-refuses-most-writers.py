"""In a LATIN1 database, a trigger names a column in lower case, NEW.größe. Every client that inserts becomes an owner, and those past the cap are refused.

Who meets it: plain use of an older database. A regression: on f9b920d all are served, and their rows merge.
Control: the column is named groesse.
"""

from collections import Counter

from rig import CONTROL, Query, main, same

COLUMN = "groesse" if CONTROL else "größe"
LOGIN = {"user": "app", "database": "shop", "client_encoding": "UTF8"}


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN", "CREATE DATABASE shop OWNER app TEMPLATE template0 ENCODING 'LATIN1'")
    server.sql(
        f"CREATE TABLE items (name text, {COLUMN} int)",
        f"CREATE FUNCTION measure() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.{COLUMN} := length(NEW.name); RETURN NEW; END'",
        "CREATE TRIGGER measure BEFORE INSERT ON items FOR EACH ROW EXECUTE FUNCTION measure()",
        **LOGIN,
    )

    def outcomes(endpoint):
        clients = [endpoint.wire(**LOGIN) for _ in range(60)]
        for client in clients:
            client.send(Query("INSERT INTO items (name) VALUES ('a')"))
        replies = [client.read(timeout=45) for client in clients]
        for client in clients:
            client.close()
        return dict(Counter(reply.code or reply.end for reply in replies))

    same(outcomes(server), outcomes(site.proxy(server, "--max-backends", 24)), "outcomes of 60 clients' inserts")


main(case)
