"""`pgcarpool check` said "every table, view and function can be used on a shared backend", though each client that calls one function keeps a backend.

Control: the same function belongs to no extension.
"""

import os
import subprocess

from rig import CONTROL, PGCARPOOL, expect, main, until


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE EXTENSION citext",
        "CREATE TABLE chores (command text); INSERT INTO chores VALUES ('SELECT 1')",
        "CREATE FUNCTION do_chore() RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE (SELECT command FROM chores); END$$",
    )
    if not CONTROL:
        server.sql("ALTER EXTENSION citext ADD FUNCTION do_chore()")
    node = site.proxy(server)
    client = node.wire()
    client.must("SELECT do_chore()")
    if not until(lambda: node.console("SHOW PINS"), 3):
        return "the function pins nobody"
    said = subprocess.run(
        [PGCARPOOL, "check", "--upstream", server.url()], env={"PATH": os.defpath}, capture_output=True, text=True, check=False, timeout=60
    ).stdout
    assert said, "check printed nothing"
    verdict = [line for line in said.splitlines() if "sharing" in line]
    expect("do_chore" in said or "citext" in said, f"its caller is pinned, but check says {verdict}")


main(case)
