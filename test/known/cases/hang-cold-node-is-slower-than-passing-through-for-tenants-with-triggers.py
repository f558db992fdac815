"""500 tenants each have a table and their own copy of a trigger's function. In its first seconds a node stores fewer of their rows than one that passes them through.

Control: both nodes pass through.
Cause: each tenant's study proves its function, and rows wait for that.
Found by a model testing many tenants.
"""

import re

from rig import CONTROL, HOST, expect, main

TENANTS = 500


def case(site):
    server = site.postgres(fsync="off", autovacuum="off")
    for n in range(TENANTS):
        server.sql(f"""CREATE SCHEMA s{n}; CREATE TABLE s{n}.t (id bigserial PRIMARY KEY, v int);
            CREATE FUNCTION s{n}.f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.v := abs(NEW.v); RETURN NEW; END';
            CREATE TRIGGER f BEFORE INSERT ON s{n}.t FOR EACH ROW EXECUTE FUNCTION s{n}.f()""")
    script = site.write("script", f"\\set n random(0, {TENANTS - 1})\nINSERT INTO s:n.t (v) VALUES (1)\n")

    def rows(*flags):
        node = site.proxy(server, "--max-backends", 24, *flags)
        report = server.program("pgbench", "-n", "-h", HOST, "-p", node.port, "-U", "postgres", "-c", 48, "-T", 3, "-f", script)
        return int(re.search(r"actually processed: (\d+)", report)[1])

    passed, merged = rows("--no-merge", "*"), rows(*["--no-merge", "*"] * CONTROL)
    expect(merged > passed / 2, f"{merged} rows in 3 s, and {passed} if they pass through")
    return f"{merged} and {passed} rows"


main(case)
