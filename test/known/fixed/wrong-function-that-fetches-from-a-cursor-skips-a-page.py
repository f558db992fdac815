"""In a block, a function returns the next page of a cursor. A page of over 1 MB was thrown away and the call sent again, so the export lacked those rows.

Control: pages of under 1 MB.
Found by a model testing merged reads and shared plans.
"""

from rig import CONTROL, expect, main, same

PAGE = 500 if CONTROL else 1500  # rows of 1 KB


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql(
        "CREATE TABLE documents (id int PRIMARY KEY, body text)",
        "INSERT INTO documents SELECT g, repeat('x', 1000) FROM generate_series(1, 4500) g",
        """CREATE FUNCTION open_export(c refcursor) RETURNS refcursor LANGUAGE plpgsql AS $$
           BEGIN OPEN c FOR SELECT id, body FROM documents ORDER BY id; RETURN c; END$$""",
        """CREATE FUNCTION next_page(c refcursor, n int) RETURNS TABLE (id int, body text) LANGUAGE plpgsql AS $$
           BEGIN FOR i IN 1..n LOOP FETCH c INTO id, body; EXIT WHEN NOT FOUND; RETURN NEXT; END LOOP; END$$""",
    )

    def export(client, size, pages=100):
        ids = []
        client.must("BEGIN")
        expect(client.execute("SELECT open_export('c')").ok, "the cursor was not opened")
        for _ in range(pages):
            reply = client.execute("SELECT * FROM next_page('c', $1)", size)
            expect(reply.ok, f"a page failed: {reply.errors}")
            if not reply.rows:
                break
            ids += [int(row[0]) for row in reply.rows]
        client.must("COMMIT")
        return ids

    def play(endpoint):
        one, other, seen = endpoint.wire(), endpoint.wire(), set()
        for _ in range(3):
            for client in (one, other) * 3 + (one,):
                export(client, 2, pages=1)  # a preview
            ids = export(other, PAGE)
            seen.add((len(ids), ids[0]))
        return sorted(seen)

    same(play(server), play(site.proxy(server)), "the exports' numbers of rows and first IDs")


main(case)
