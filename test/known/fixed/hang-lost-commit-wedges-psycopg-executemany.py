"""A link that breaks in the commit of psycopg 3's executemany(returning=True) leaves its connection closed, as directly."""

import os
import subprocess

from rig import CONTROL, expect, main, until

PYTHON = os.path.expanduser("~/.cache/pgcarpool-drivers/python/bin/python3")  # psycopg 3.2
WORKERS = """
import contextlib, sys, threading, time, psycopg
def work():
    conn = psycopg.connect(sys.argv[1], autocommit=True)
    try:
        conn.cursor().executemany("INSERT INTO history VALUES (%s) RETURNING n", [(1,), (2,)], returning=sys.argv[2] == "yes")
    except Exception as error:
        for _ in range(20):
            time.sleep(0.2)
            with contextlib.suppress(psycopg.Error):
                conn.execute("SELECT 2")
        if not conn.closed:
            sys.stdout.write(repr(error) + "\\n")
for _ in range(5):
    threading.Thread(target=work).start()
"""


def case(site):
    server = site.postgres()
    server.sql(  # a slow commit, so that the cut can be aimed
        "CREATE TABLE history (n int)",
        "CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(600); RETURN NEW; END'",
        "CREATE CONSTRAINT TRIGGER slow AFTER INSERT ON history INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION slow()",
    )
    link = site.relay(server)

    def play(end):
        workers = site.spawn([PYTHON, "-c", WORKERS, end.url(), "no" if CONTROL else "yes"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        assert until(lambda: server.value("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'") == "5")
        link.cut()
        server.sql("SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
        return workers.communicate(timeout=120)[0].splitlines()

    assert not play(link)
    stuck = play(site.proxy(link))
    expect(not stuck, f"{len(stuck)} of 5 connections fail every call and never show as closed; the first error was {stuck[:1]}")


main(case)
