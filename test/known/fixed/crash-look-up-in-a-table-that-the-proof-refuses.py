"""An insert looks a row up in a table that has a citext column, as in the manual's own example with users and their email. Or the table's
policy calls a function with an EXCEPTION clause. The planner panics with a nil pointer. The node contains that and the insert passes
through, but it panics and logs a stack again at each new study, and gives no cause. `pgcarpool explain` ends with 1 and that stack.

Who meets it: plain use. Any cause for which the proof refuses the looked-up table does it, also if the statement does not name the column,
or the policy does not apply to the role.
Control: the column is text, and the function has no EXCEPTION clause.
"""

import re
import subprocess

from rig import CONTROL, PGCARPOOL, expect, main

CATCH = "" if CONTROL else "EXCEPTION WHEN undefined_object THEN RETURN NULL;"


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE EXTENSION citext",
        f"CREATE TABLE users (id int PRIMARY KEY, email {'text' if CONTROL else 'citext'} UNIQUE)",
        "INSERT INTO users VALUES (1, 'a')",
        f"CREATE FUNCTION tenant() RETURNS text STABLE LANGUAGE plpgsql AS $$BEGIN RETURN current_setting('app.tenant'); {CATCH} END$$",
        "CREATE TABLE accounts (id int PRIMARY KEY, email text UNIQUE, tenant text)",
        "INSERT INTO accounts VALUES (1, 'a')",
        "ALTER TABLE accounts ENABLE ROW LEVEL SECURITY",
        "CREATE POLICY own ON accounts USING (tenant = tenant())",
        "CREATE TABLE visits (user_id int)",
    )
    node, wrong = site.proxy(server), []

    def panics():
        return sum(map(int, re.findall(r"^pgcarpool_panics_total\S* (\d+)", node.get("/metrics")[1], re.MULTILINE)))

    for table in ("users", "accounts"):
        insert, before = f"INSERT INTO visits (user_id) VALUES ((SELECT id FROM {table} WHERE email = 'a'))", panics()
        assert node.wire().query(insert).tags == ["INSERT 0 1"]
        explained = subprocess.run([PGCARPOOL, "explain", "--upstream", server.url(), insert], capture_output=True, check=False, text=True, timeout=30)
        if panics() > before or "panic" in explained.stdout + explained.stderr:
            wrong.append(f"{table}: the node has counted {panics() - before} panics, and explain ended with {explained.returncode}")
    expect(not wrong, "; ".join(wrong))


main(case)
