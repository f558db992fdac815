"""In a LATIN1 database with a German locale, a function in capitals has INSERT INTO AUFTRÄGE. The server folds that to aufträge.
The proof looks for auftrÄge, finds nothing, and takes the function for one that only reads.

So with synchronous_commit=off its acknowledged rows get no barrier, and a crash loses them. The ID that it has drawn also stays on
the backend for the next client's lastval(), while the caller's own is an older row's.

Who meets it: plain use of a database in a single-byte encoding, with a capital beyond ASCII in a name in a function's body.
The loss also takes synchronous_commit=off and a crash. The case builds its locale with localedef, and is skipped without that.
Control: the body spells the name in small letters.
"""

import os
import shutil
import subprocess

import rig
from rig import CONTROL, Skip, expect, main

TABLE = "aufträge" if CONTROL else "AUFTRÄGE"
LOGIN = {"database": "werk", "client_encoding": "UTF8", "options": "-c synchronous_commit=off"}


def with_locale(site):
    """Makes the rig start PostgreSQL with a locale that the machine need not have."""
    built = shutil.which("localedef") and subprocess.run(["localedef", "-i", "de_DE", "-f", "ISO-8859-1", f"{site.dir}/de_DE"], check=False).returncode == 0
    if not built:
        raise Skip("localedef cannot build de_DE")
    os.mkdir(programs := f"{site.dir}/bin")
    for name in ("initdb", "pg_ctl"):
        os.chmod(site.write(f"bin/{name}", f'#!/bin/sh\nLOCPATH={site.dir} exec {rig.PGBIN}/{name} "$@"\n'), 0o755)
    rig.PGBIN = programs


def case(site):
    with_locale(site)
    server = site.postgres(initdb=["--locale=C"], wal_writer_delay="10s", autovacuum="off")
    server.sql("CREATE DATABASE werk TEMPLATE template0 ENCODING LATIN1 LOCALE 'de_DE'")
    server.sql(
        "SET synchronous_commit = on",
        "CREATE TABLE AUFTRÄGE (NR serial PRIMARY KEY, WARE text)",
        f"CREATE FUNCTION BESTELLE(WAS text) RETURNS int LANGUAGE sql AS $$INSERT INTO {TABLE} (WARE) VALUES (WAS) RETURNING NR$$",
        **LOGIN,
    )
    node = site.proxy(server)
    buyer, wrong = node.wire(**LOGIN), set()

    def order():
        buyer.must("BEGIN")
        [(made,)] = buyer.must("SELECT bestelle('Tee')")
        buyer.must("COMMIT")
        return made

    for _ in range(10):
        made, other = order(), node.wire(**LOGIN)
        if other.query("SELECT lastval()").rows:
            wrong.add("a client that has drawn nothing got another's lastval()")
        if buyer.query("SELECT lastval()").rows != [(made,)]:
            wrong.add("lastval() is not the ID of the client's last row")
        other.close()

    acknowledged = [order() for _ in range(10)]
    server.stop("immediate")
    kept = {row[0] for row in server.start().sql("SELECT nr FROM aufträge", **LOGIN)}
    if lost := [made for made in acknowledged if made not in kept]:
        wrong.add(f"{len(lost)} of the last 10 acknowledged rows are gone after a crash")
    expect(not wrong, "; ".join(sorted(wrong)))


main(case)
