"""A foreign key from a time to a timetz was tested in UTC, so a merged insert stored a row that alone is refused.

Control: both columns are timetz.
Found by a model reading the code against PostgreSQL's source.
"""

from rig import CONTROL, main, same


def book(endpoint):
    client = endpoint.wire(TimeZone="Asia/Tokyo")
    return [client.execute("INSERT INTO bookings VALUES ($1, $2)", n, "10:00:00").code for n in range(5)]


def case(site):
    server = site.postgres(timezone="UTC")
    server.sql(
        "CREATE TABLE slots (at timetz PRIMARY KEY)",
        "INSERT INTO slots VALUES ('10:00+00')",
        f"CREATE TABLE bookings (id int, at {'timetz' if CONTROL else 'time'} REFERENCES slots)",
    )
    same(book(server), book(site.proxy(server)), "the errors of five bookings")


main(case)
