"""A domain's check has a constant that the server folds under the time zone, and keeps. Clients in two zones insert.

The second got the first one's verdict, whether the domain was a column's or a trigger's. AT TIME ZONE reads the zone only from PostgreSQL 18 on.
Control: both clients have one zone.
"""

from rig import CONTROL, main, same

CHECKS = {
    "aged": "extract(day FROM age(timestamptz '2020-03-01 00:00+00', timestamptz '2020-01-31 20:00+00')) < 1",
    "abbreviated": "extract(hour FROM timestamptz '2020-03-01 00:00+00' AT TIME ZONE 'IST') > 3",
}
SCHEMA = """CREATE DOMAIN {0} int CHECK ({1}); CREATE TABLE {0}_column (k {0}); CREATE TABLE {0}_trigger (k int);
CREATE FUNCTION {0}_cast() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.k := NEW.k::{0}; RETURN NEW; END';
CREATE TRIGGER t BEFORE INSERT ON {0}_trigger FOR EACH ROW EXECUTE FUNCTION {0}_cast()"""


def case(site):
    server = site.postgres(fsync="off")
    server.sql(*(SCHEMA.format(name, check) for name, check in CHECKS.items()))
    node = site.proxy(server)
    for name, other in ("abbreviated", "Asia/Jerusalem"), ("aged", "America/New_York"):
        for place in "trigger", "column":
            insert = f"INSERT INTO {name}_{place} VALUES ($1)"
            for zone in "Asia/Kolkata", "Asia/Kolkata" if CONTROL else other:
                direct, client = server.wire(TimeZone=zone).execute(insert, 1).gist, node.wire(TimeZone=zone)
                for _ in range(10):
                    same(direct, client.execute(insert, 1).gist, f"{insert} in {zone}")


main(case)
