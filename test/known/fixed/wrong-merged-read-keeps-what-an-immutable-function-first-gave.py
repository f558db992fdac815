"""A function is marked IMMUTABLE, and yet casts a computed 'now'. Directly each simple query plans it anew, and gets the present time.
Merged reads shared one plan, which kept the first time.

Control: the function is marked STABLE.
Found by a model following a lead on merged reads.
"""

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql(
        "CREATE TABLE t AS SELECT 1 AS id",
        f"""CREATE FUNCTION moment() RETURNS timestamptz {"STABLE" if CONTROL else "IMMUTABLE"} LANGUAGE plpgsql AS $$
            DECLARE word text := reverse('won'); BEGIN RETURN word::timestamptz; END$$""",
    )
    node = site.proxy(server, "--convoy-from", "0")
    client, seen = node.wire(), []
    while node.count('pgcarpool_reads_total{outcome="merged"') < 200:
        seen.append(client.must("SELECT moment() FROM t")[0])
    expect(len(set(seen)) == len(seen), f"{len(seen)} reads got only {len(set(seen))} different times")


main(case)
