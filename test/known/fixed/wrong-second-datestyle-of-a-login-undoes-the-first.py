"""A login gives DateStyle twice, as JDBC does beside an option. The order of day and month from the first holds, in merged rows too."""

from rig import main, same

LOGINS = (
    {"options": "-c DateStyle=DMY", "DateStyle": "ISO"},
    {"datestyle": "DMY", "DateStyle": "ISO"},
    {"options": "--", "datestyle": "DMY", "DateStyle": "ISO"},
    {"options": "-c datestyle=DMY -c datestyle=ISO"},
)


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (day date)")
    node = site.proxy(server)
    for login in LOGINS:
        direct, proxied = (
            [client.must("INSERT INTO t VALUES ('01/02/2030') RETURNING day") for _ in range(20)] for client in (server.wire(**login), node.wire(**login))
        )
        same(direct, proxied, f"the days stored with {login}")


main(case)
