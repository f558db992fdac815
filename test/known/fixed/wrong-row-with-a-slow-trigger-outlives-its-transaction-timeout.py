"""A row's trigger takes longer than its client's transaction_timeout. In a batch, or among solo rows, it is stored. Directly the session ends with 25P04.

Control: the client has a statement_timeout in its place.
Found by a model reading the code of solo rows.
"""

from rig import CONTROL, Query, Skip, expect, main

TRIGGERS = {"merged": "", "solo": "NEW.at := now();"}
WORK = "NEW.digits := length(factorial(NEW.n)::text);" * 4


def case(site):
    if site.version < 17:
        raise Skip("transaction_timeout came with PostgreSQL 17")
    server, wrong = site.postgres(fsync="off", autovacuum="off"), []
    node = site.proxy(server, "--flush-statement-timeout", "25s")
    crowd = [node.wire() for _ in range(20)]
    for table, stamp in TRIGGERS.items():
        server.sql(f"""CREATE TABLE {table} (n int, digits int, at timestamptz);
            CREATE FUNCTION {table}() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN {stamp} {WORK} RETURN NEW; END';
            CREATE TRIGGER slow BEFORE INSERT ON {table} FOR EACH ROW EXECUTE FUNCTION {table}()""")
        client = node.wire(timeout=120)
        client.must(f"SET {'statement' if CONTROL else 'transaction'}_timeout = '1s'")
        insert = f"INSERT INTO {table} VALUES ({{}})"

        def wave(insert=insert):
            for other in crowd:
                other.send(Query(insert.format(1)))
            return all(other.read().ok for other in crowd)

        for _ in range(10):
            assert wave()
        reply = client.query(insert.format(32000))
        if reply.code != ("57014" if CONTROL else "25P04") or server.sql(f"SELECT FROM {table} WHERE n > 1"):
            wrong.append(f"{table}: {reply}")
    expect(not wrong, "; ".join(wrong))


main(case)
