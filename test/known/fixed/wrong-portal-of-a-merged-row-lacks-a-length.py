"""A portal's description comes from its plan. Directly, RETURNING label(code) is described as varchar(5) once the function is inlined, and a NULLIF around a CASE
that a constant decides has its branch's precision. Through a node neither has a modifier.

Who meets it: contrived, and mild: only the description differs.
Control: the types have no modifiers.
"""

from rig import CONTROL, SYNC, Bind, Describe, Execute, Parse, main, same


def case(site):
    server = site.postgres()
    server.sql(
        f"CREATE TABLE t (code {'varchar' if CONTROL else 'varchar(5)'})",
        "CREATE FUNCTION label(varchar) RETURNS varchar LANGUAGE sql IMMUTABLE AS 'SELECT $1'",
    )

    def modifiers(endpoint):
        client, found = endpoint.wire(), []
        for item in ("label(code)", "NULLIF(CASE WHEN false THEN '1'::interval ELSE '2'::interval(0) END, '3')".replace("(0)", "" if CONTROL else "(0)")):
            client.send(Parse(f"INSERT INTO t VALUES ('a') RETURNING {item}"), Bind(), Describe(), Execute(), SYNC)
            while (reply := client._next())[0] != "Z":
                if reply[0] == "T":
                    found.append(int.from_bytes(reply[1][-6:-2], "big", signed=True))
        return found

    same(modifiers(server), modifiers(site.proxy(server)), "the modifiers")


main(case)
