"""Under unproved-code=share, dynamic SQL makes a custom setting that a view reads. It is lost if its name has a $, or a letter beyond ASCII.

Control: the names are plain.
Found by a model that read the code.
"""

from rig import CONTROL, main, same

NAMES = ("app.a", "app.b", "app.c") if CONTROL else ("app.a$b", "app.prénom", "app.€")


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE commands (id int, command text)",
        "CREATE FUNCTION run(int) RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE (SELECT command FROM commands WHERE id = $1); END$$",
    )
    for i, name in enumerate(NAMES):
        read = f"SELECT current_setting('{name}', true)"
        server.sql(f"INSERT INTO commands VALUES ({2 * i}, 'SET {name} = 1'), ({2 * i + 1}, 'SET {name}2 = 2')", f"CREATE VIEW shown{2 * i} AS {read}")
        server.sql(
            f"CREATE FUNCTION read{i}() RETURNS text LANGUAGE sql AS $q${read.replace(name, name + '2')}$q$; CREATE VIEW shown{2 * i + 1} AS SELECT read{i}()"
        )

    def play(endpoint, encoding, i):
        client = endpoint.wire(client_encoding=encoding)
        client.must(f"SELECT run({i})")
        rows = client.must(f"TABLE shown{i}")
        client.close()
        return rows

    node = site.proxy(server, "--unproved-code", "share")
    plays = [(encoding, i) for encoding in ("UTF8", "LATIN1") for i in range(2 * len(NAMES))]
    same([play(server, *how) for how in plays], [play(node, *how) for how in plays])


main(case)
