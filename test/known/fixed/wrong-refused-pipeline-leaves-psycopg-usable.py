"""psycopg counts a statement as prepared once it has sent its Parse. After a pipeline that gets no backend, its connection works or shows as closed."""

import os
import subprocess

from rig import main, same

PYTHON = os.path.expanduser("~/.cache/pgcarpool-drivers/python/bin/python3")  # psycopg 3.2
WORKER = """
import contextlib, sys, psycopg
def insert():
    with conn.pipeline():
        conn.cursor().executemany("INSERT INTO history VALUES (%s) LIMIT ALL", [(1,), (2,)])  # which does not merge
conn = psycopg.connect(sys.argv[1], autocommit=sys.argv[2] == "auto", prepare_threshold=eval(sys.argv[3]))
with contextlib.suppress(psycopg.OperationalError):
    insert()
    print("not refused")
print("refused", flush=True)
sys.stdin.readline()
with contextlib.suppress(psycopg.OperationalError):
    conn.rollback()
    insert()
    conn.commit()
    print("works")
if conn.closed:
    print("closed")
"""


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE history (n int)")
    node = site.proxy(server, "--max-backends", 8, "--backend-wait", "1s")
    others = [node.wire() for _ in range(8)]
    for other in others:
        other.query("BEGIN; SELECT 2")
    ways = {("auto", "0"): "closed\n", ("block", "0"): "works\n", ("auto", "None"): "works\n", ("block", "None"): "works\n"}
    workers = {way: site.spawn([PYTHON, "-c", WORKER, node.url(), *way], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) for way in ways}
    for worker in workers.values():
        same("refused\n", worker.stdout.readline())
    for other in others:
        other.close()
    same(ways, {way: worker.communicate("\n", timeout=60)[0] for way, worker in workers.items()})
    same("6", server.value("SELECT count(*) FROM history"), "rows")


main(case)
