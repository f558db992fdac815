"""In a WIN1251 database a trigger writes to a table with a Cyrillic name of 36 letters. The next client gets that row's ID from lastval().

The writer itself gets an older ID. Nothing that stands behind such a name is proved, yet it counts as plain.

Who meets it: plain use of a database in a single-byte encoding, with a function that has a name of over 31 letters beyond ASCII.
Control: the table's name is short.
"""

from rig import CONTROL, expect, main

JOURNAL = "журнал" if CONTROL else "журнал_изменений_заказов_покупателей"
LOGIN = {"database": "shop", "client_encoding": "UTF8"}


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql("CREATE DATABASE shop ENCODING 'WIN1251' TEMPLATE template0")
    server.sql(
        f"CREATE TABLE {JOURNAL} (id serial, item text)",
        "CREATE TABLE orders (item text)",
        f"CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO {JOURNAL} (item) VALUES (NEW.item); RETURN NULL; END'",
        "CREATE TRIGGER note AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION note()",
        **LOGIN,
    )

    def faults(endpoint):
        writer, other, found = endpoint.wire(**LOGIN), endpoint.wire(**LOGIN), []
        for _ in range(8):
            for statement in ("BEGIN", "INSERT INTO orders VALUES ('tea')", "COMMIT"):
                writer.must(statement)
            drawn = server.sql(f"SELECT max(id) FROM {JOURNAL}", **LOGIN)
            if leaked := other.query("SELECT lastval()").rows:
                found.append(f"a client that has drawn nothing got lastval() {leaked[0][0]}")
            if (own := writer.query("SELECT lastval()")).rows != drawn:
                found.append(f"the writer drew {drawn[0][0]} and got {own.rows[0][0] if own.rows else own.code}")
        return found

    if faults(server):
        raise RuntimeError("a direct connection has the same fault")
    found = faults(site.proxy(server))
    expect(not found, "; ".join(found[:2]))


main(case)
