"""A table with an updated_at trigger is named in share-transaction. Two clients write one row in one batch, and both get the same updated_at.
The one whose version was overwritten then passes its optimistic lock, and replaces a confirmed write that it never saw.

Who meets it: plain use of that documented setting, if the key has several spellings (citext, lower(email)), if upserts reach the row
by two keys, or if one of the two is a plain insert. The pause only makes sure that the two share a batch.
Control: both clients spell the key alike.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main, until

UPSERT = "INSERT INTO profile (email, name) VALUES ($1, $2) ON CONFLICT (lower(email)) DO UPDATE SET name = EXCLUDED.name RETURNING updated_at"
GUARDED = "UPDATE profile SET name = 'stale' WHERE lower(email) = 'ann@example.com' AND updated_at = $1"
WRITES = {"first": "ann@example.com", "second": "ann@example.com" if CONTROL else "Ann@example.com"}


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE profile (email text, name text, updated_at timestamptz)",
        "CREATE UNIQUE INDEX ON profile (lower(email))",
        "CREATE FUNCTION touched() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at := now(); RETURN NEW; END'",
        "CREATE TRIGGER touched BEFORE INSERT OR UPDATE ON profile FOR EACH ROW EXECUTE FUNCTION touched()",
    )
    node = site.proxy(server, "--share-transaction", "profile")
    clients = {name: node.wire() for name in WRITES}
    assert clients["first"].execute(UPSERT, "ann@example.com", "old").ok

    node.console("PAUSE")
    for name, client in clients.items():
        client.send(Parse(UPSERT), Bind(WRITES[name], name), Execute(), SYNC)
    assert until(lambda: "pgcarpool_parked_rows 2\n" in node.get("/metrics")[1])
    node.console("RESUME")
    versions = {name: client.read().rows[0][0] for name, client in clients.items()}

    (overwritten,) = set(WRITES) - {server.value("SELECT name FROM profile")}
    tags = clients[overwritten].execute(GUARDED, versions[overwritten]).tags
    expect(tags == ["UPDATE 0"], f"the versions are {versions}, and the stale client's guarded update got {tags}")


main(case)
