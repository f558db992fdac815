"""An upsert waits for a row's lock, whose holder gives the table's AFTER trigger a call of dblink. The row runs that, and then its backend is ended.
The node sends the row again, so the call is made twice. Directly it is made once.

Control: the backend is not ended.
Found by a model reading the check of flushes.
"""

import functools

from rig import CONTROL, HOST, Query, expect, main, until

UPSERT = "INSERT INTO {t} AS o VALUES ({k}, {at}) ON CONFLICT (k) DO UPDATE SET at = excluded.at"
FORMS = {
    "batch": UPSERT.replace("{at}", "NULL"),
    "unit": "INSERT INTO other VALUES (1); " + UPSERT.replace("{at}", "NULL"),
    "timed": UPSERT.replace("{at}", "now()") + " WHERE o.at < excluded.at",
}
FUNCTION = "CREATE OR REPLACE FUNCTION after_{t}() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN {body} RETURN NEW; END$$"


def case(site):
    server, wrong = site.postgres(fsync="off", autovacuum="off"), []
    server.sql("CREATE EXTENSION dblink; CREATE TABLE audit (t text); CREATE TABLE other (k int)")
    node, admin, holder = site.proxy(server, "--flush-lock-wait", "10s", "--flush-statement-timeout", "25s"), server.wire(), server.wire()

    def waiter(event):
        found = until(lambda: admin.must(f"SELECT pid FROM pg_stat_activity WHERE wait_event = '{event}'"), 60)
        assert found, f"nothing waits for {event}"
        return found[0][0]

    for table, form in FORMS.items():
        admin.must(f"""CREATE TABLE {table} (k int PRIMARY KEY, at timestamptz); INSERT INTO {table} VALUES (1, '2000-01-01'); {FUNCTION.format(t=table, body="")};
            CREATE TRIGGER after AFTER UPDATE ON {table} FOR EACH ROW EXECUTE FUNCTION after_{table}()""")
        client = node.wire()
        node.await_merge(functools.partial(client.must, form.format(t=table, k=2)))
        admin.must("SELECT pg_advisory_lock(1)")
        holder.must(f"BEGIN; SELECT FROM {table} WHERE k = 1 FOR UPDATE")
        client.send(Query(form.format(t=table, k=1)))
        waiter("transactionid")
        call = (
            f"PERFORM dblink_exec('host={HOST} port={server.port} user=postgres', 'INSERT INTO audit VALUES (''{table}'')'); PERFORM pg_advisory_xact_lock(1);"
        )
        holder.must(FUNCTION.format(t=table, body=call) + "; COMMIT")
        pid = waiter("advisory")
        if not CONTROL:
            admin.must(f"SELECT pg_terminate_backend({pid}, 60000)")
        admin.must("SELECT pg_advisory_unlock(1)")
        reply = client.read()
        if (calls := admin.must(f"SELECT count(*) FROM audit WHERE t = '{table}'")[0][0]) != "1":
            wrong.append(f"{table}: {calls} calls, and the answer {reply}")
    expect(not wrong, "; ".join(wrong))


main(case)
