"""A merged row's answer reports a reloaded `DateStyle`, but its `RETURNING` date is still in the old style, so psycopg swaps day and month.

Control: no reload.
"""

import psycopg

from rig import CONTROL, main, same, until

INSERT = "INSERT INTO due VALUES ('2030-01-02') RETURNING day"


def case(site):
    server = site.postgres(datestyle="SQL, MDY")
    server.sql("CREATE TABLE due (day date)")
    direct, proxied = (psycopg.connect(endpoint.url(), autocommit=True) for endpoint in (server, site.proxy(server)))

    def insert(client):
        return str(client.execute(INSERT, prepare=False).fetchone()[0])

    for style in ["SQL, DMY", "SQL, MDY"] * 3:  # the node may notice a reload before the row comes
        insert(proxied)
        if not CONTROL:
            server.sql(f"ALTER SYSTEM SET datestyle = '{style}'", "SELECT pg_reload_conf()")
            if not until(lambda style=style: server.value("SHOW datestyle") == style):
                raise RuntimeError("the reload did not take effect")
        same(insert(direct), insert(proxied), "the date returned")


main(case)
