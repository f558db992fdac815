"""A listener sits in a transaction until the server's queue of notifications is full. Directly an insert whose trigger notifies then gets 54000, is
rolled back, and its connection stays. Through a node it gets 08007, "the outcome of this insert is unknown", and the session ends.

Who meets it: a fault, with a stuck listener. The queue has 8 GB by default; the case needs 17 or later, where max_notify_queue_pages shortens the wait.
Control: merging is disabled at the console.
"""

from rig import CONTROL, Skip, main, same


def case(site):
    if site.version < 17:
        raise Skip("max_notify_queue_pages is new in 17")
    server = site.postgres(max_notify_queue_pages=64)
    server.sql(
        "CREATE TABLE job (id int PRIMARY KEY)",
        "CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM pg_notify('jobs', NEW.id::text); RETURN NULL; END$$",
        "CREATE TRIGGER announce AFTER INSERT ON job FOR EACH ROW EXECUTE FUNCTION announce()",
    )
    node = site.proxy(server)
    if CONTROL:
        node.console("DISABLE MERGING")
    listener, direct, proxied = server.wire(), server.wire(), node.wire()
    proxied.must("INSERT INTO job VALUES (1)")
    listener.must("LISTEN jobs")
    listener.must("BEGIN")
    for size in (7000, 1):
        while direct.query(f"SELECT pg_notify('jobs', repeat('x', {size}))").ok:
            pass

    def answers(client):
        return client.query("INSERT INTO job VALUES (2)").gist, client.query("SELECT count(*) FROM job").gist

    same(answers(direct), answers(proxied), "the insert and the next query")


main(case)
