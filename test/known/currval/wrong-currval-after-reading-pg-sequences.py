"""A transaction reads pg_sequences and then calls currval(): it fails with 55000, or gives an old ID if the client holds an advisory lock.

Control: the transaction reads pg_class instead.
"""

from rig import CONTROL, expect, main

READ = "SELECT count(*) FROM pg_class" if CONTROL else "SELECT max(last_value) FROM pg_sequences"


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE parent (id bigserial, name text UNIQUE)", "INSERT INTO parent (name) VALUES ('taken')")
    node = site.proxy(server)

    def mistake(endpoint, locks):
        client = endpoint.wire()
        if locks:
            client.must("SELECT pg_advisory_lock(1)")
            for _ in range(20):
                if client.query("INSERT INTO parent (name) VALUES ('taken')").code != "23505":
                    raise RuntimeError("a duplicate was not refused")
        newest = client.must("INSERT INTO parent (name) VALUES (NULL) RETURNING id")
        client.must("BEGIN")
        client.must(READ)
        reply = client.query("SELECT currval('parent_id_seq')")
        client.close()
        return None if reply.rows == newest else f"{reply.code or reply.rows} for {newest}"

    if any(direct := [mistake(server, locks) for locks in (False, True)]):
        raise RuntimeError(direct)
    plain, locked = mistake(node, False), mistake(node, True)
    expect(not plain and not locked, f"currval gave {plain or 'its own ID'}; with an advisory lock and after refused rows, {locked or 'its own ID'}")


main(case)
