"""A migration locks a table, and replaces its trigger's function with one that stamps each row with the setting app.usr. An insert that has
waited for that lock runs the new function without its client's setting. It succeeds, and NULL is stored and returned. Directly it gets 'alice'.
ALTER DOMAIN .. SET DEFAULT in that place does the same. A new trigger is noticed, since that changes the table itself.

Who meets it: an ordinary operation (a migration), in a narrow window. REPEATABLE READ must be the client's default, the row must run alone,
as for the word 'now' here, and the migration must commit within the 25 ms that the row waits. Default settings.
Control: the client's default is READ COMMITTED.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same, until

LEVEL = "read committed" if CONTROL else "repeatable read"
FUNCTION = "CREATE OR REPLACE FUNCTION stamp_{}() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN {} RETURN NEW; END$$"


def stored(server, endpoint, table):
    """Returns what became of a row that has waited for the migration."""
    server.sql(
        f"CREATE TABLE {table} (id int, at timestamptz, author text)",
        FUNCTION.format(table, ""),
        f"CREATE TRIGGER stamp BEFORE INSERT ON {table} FOR EACH ROW EXECUTE FUNCTION stamp_{table}()",
    )
    client, migration, watcher = endpoint.wire(default_transaction_isolation=LEVEL), server.wire(), server.wire()
    client.must("SET app.usr = 'alice'")
    insert = f"INSERT INTO {table} (id, at) VALUES ($1, $2) RETURNING author"
    for key in range(5):
        assert client.execute(insert, key, "now").ok

    migration.must(f"BEGIN; LOCK {table} IN SHARE MODE; " + FUNCTION.format(table, "NEW.author := current_setting('app.usr', true);"))
    client.send(Parse(insert), Bind(99, "now"), Execute(), SYNC)
    assert until(lambda: watcher.must("SELECT application_name FROM pg_stat_activity WHERE wait_event = 'relation'"), step=0)
    migration.must("COMMIT")
    return client.read().gist, server.sql(f"SELECT author FROM {table} WHERE id = 99")


def case(site):
    server = site.postgres()
    node = site.proxy(server, "--flush-lock-wait", "20s", "--flush-statement-timeout", "60s", "--study-wait", "20s")
    same(stored(server, server, "direct"), stored(server, node, "proxied"), "the reply and the stored author")


main(case)
