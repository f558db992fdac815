"""A scripted switchover does as the manual says: PAUSE, make the old primary read-only, promote, RESUME. A held transaction commits on the old primary.

backends.md names the pause as the remedy for clients that can override that fence, as any does with `BEGIN READ WRITE`, which
some drivers send by default. But a paused node keeps a backend for each login that has a password, and a pinned client keeps
its own. RESUME hands those out without a look at the server, for up to the half second to the next health check. The row is
acknowledged, and is not on the new primary. A held write that does not override the fence gets 25006.

Who meets it: plain use, if the steps between the fence and RESUME take under half a second. The manual asks for no wait here.
Control: RESUME waits until pgcarpool_primary_generation has risen.
"""

import threading

import psycopg

from rig import CONTROL, HOST, expect, main, until

RULES = "host all app 127.0.0.1/32 scram-sha-256\nhost all all 127.0.0.1/32 trust\nhost replication all 127.0.0.1/32 trust\n"


def attempt(site):
    old = site.postgres(hba=RULES)
    old.sql("CREATE ROLE app LOGIN PASSWORD 'secret'", "CREATE TABLE ledger (entry text)", "GRANT ALL ON ledger TO app")
    new = old.backup(standby=True).start()
    node = site.proxy(f"postgres://postgres@{HOST}:{old.port},{HOST}:{new.port}/postgres?sslmode=disable")
    client, outcome = psycopg.connect(node.url("app", password="secret")), []
    client.read_only = False  # so it begins with BEGIN READ WRITE

    def write(entry):
        try:
            client.execute("INSERT INTO ledger VALUES (%s)", [entry])
            client.commit()
            outcome.append(entry)
        except psycopg.Error:
            pass

    with psycopg.connect(node.url("app", password="secret")) as other:
        other.execute("TABLE ledger")  # an open transaction, so that the login has two backends
        write("before")
    console = node.wire(database="pgcarpool")
    if not until(lambda: {row[4] for row in console.must("SHOW SERVERS") if row[3] == "app"} == {"session"}, 8):
        raise RuntimeError("the backend that checked the login has not gone")
    console.must("PAUSE")
    held = threading.Thread(target=write, args=("held",), daemon=True)
    held.start()
    until(lambda: new.sql("TABLE ledger") and any("waiting" in row for row in console.must("SHOW CLIENTS")))

    old.sql("ALTER SYSTEM SET default_transaction_read_only = on", "SELECT pg_reload_conf()")
    until(lambda: old.value("SHOW default_transaction_read_only") == "on")
    new.sql("SELECT pg_promote()")
    if CONTROL:
        until(lambda: "pgcarpool_primary_generation 2" in node.get("/metrics")[1])
    console.must("RESUME")
    held.join(40)

    until(lambda: "pgcarpool_primary_generation 2" in node.get("/metrics")[1] and node.ready())
    stored = [entry for (entry,) in node.sql("TABLE ledger")]
    expect(set(outcome) <= set(stored), f"acknowledged {outcome}, but the new primary has {stored}")


def case(site):
    for _ in range(4):  # a health check may fall between the fence and RESUME
        attempt(site)


main(case)
