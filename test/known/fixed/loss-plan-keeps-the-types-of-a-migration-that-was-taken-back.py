"""A statement is prepared while a text column is an integer, and that migration is taken back. New clients' '01234' was then stored as '1234'.

Control: the statement is not prepared while the column is an integer.
Found by a model testing tenants and bad rows.
"""

from rig import CONTROL, SYNC, Parse, expect, main, until

ADD = "INSERT INTO address (zip, extras) VALUES ($1, '{}')"


def case(site):
    server = site.postgres(fsync="off")
    server.sql("CREATE TABLE address (id bigserial PRIMARY KEY, zip text, extras jsonb)")
    node = site.proxy(server)
    node.sql("INSERT INTO address (zip) VALUES ('99999')")

    server.sql("ALTER TABLE address ALTER zip TYPE integer USING zip::integer")
    if not CONTROL:
        studies, starting = node.count("pgcarpool_studies_total"), node.wire()
        assert starting.send(Parse(ADD, "add"), SYNC).read().ok
        assert until(lambda: node.count("pgcarpool_studies_total") > studies)
        starting.close()
    server.sql("ALTER TABLE address ALTER zip TYPE text", "DELETE FROM address")

    for _ in range(10):
        assert (reply := node.wire().execute(ADD, "01234")).ok, reply
    stored = [zip for (zip,) in server.sql("SELECT zip FROM address")]
    expect(stored == ["01234"] * 10, f"ten new clients sent 01234 for a text column, and it has {stored}")
    assert node.count('pgcarpool_inserts_total{outcome="merged"') >= 10, "the rows did not merge"


main(case)
