"""An index, a partition key or a domain's check has a constant that the server folds under a setting, and keeps. Clients with two values of that setting use the table.

The second got the first one's result, in merged rows, blocks and reads, and where only a foreign key's test had opened the table.
Generated columns, defaults, checks and bounds never differed. Control: all clients have one value.
"""

import re

from rig import CONTROL, main, same

MOMENT = "timestamptz '2020-03-01 00:00+00'"
ABBREVIATED = f"extract(hour FROM {MOMENT} AT TIME ZONE 'IST')::int"
CONSTANTS = (
    (f"extract(day FROM age({MOMENT}, timestamptz '2020-01-31 20:00+00'))::int", "TimeZone", "Asia/Kolkata", "America/New_York"),
    (ABBREVIATED, "timezone_abbreviations", "India", "Default"),
    ("""substr(jsonb_path_query_first('"2020-03-01 00:00:00+00"', '$.time_tz()') #>> '{}', 1, 2)::int""", "TimeZone", "Asia/Kolkata", "Europe/Oslo"),
    ("length((1 / 3::float8)::text)", "extra_float_digits", "1", "-3"),
    ("length(coalesce('abc', (k > 0)::text::bytea)::text)", "bytea_output", "hex", "escape"),
    ("length(textin(float8out(1 / 3::float8)))", "extra_float_digits", "1", "-3"),
    ("length(first_of(1 / 3::float8, k)::text)", "extra_float_digits", "1", "-3"),
    ("length((ROW(k, 1 / 3::float8)::pair).b::text)", "extra_float_digits", "1", "-3"),
    ("length(filled(k))", "extra_float_digits", "1", "-3"),
    ("length(quote_ident('a'))", "quote_all_identifiers", "off", "on"),
)
HELPERS = """CREATE TYPE pair AS (a int, b float8); CREATE FUNCTION first_of(float8, int) RETURNS float8 IMMUTABLE LANGUAGE sql AS 'SELECT $1';
CREATE FUNCTION filled(int, b text = (1 / 3::float8)::text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN b; END'"""
INDEX = "CREATE TABLE {t} (k int); CREATE INDEX ON {t} ((k / (k * ({e} = {first})::int)))"
PLACES = {
    "domain": "CREATE DOMAIN {t}_d int CHECK (VALUE > 0 AND {value} = {first}); CREATE TABLE {t} (k {t}_d)",
    "index": INDEX,
    "predicate": "CREATE TABLE {t} (k int); INSERT INTO {t} VALUES (1); CREATE INDEX ON {t} ((k / (k - k))) WHERE k > 0 AND {e} <> {first}",
    "key": "CREATE TABLE {t} (k int) PARTITION BY LIST ((k - 1 + {e})); CREATE TABLE {t}_p PARTITION OF {t} FOR VALUES IN ({first})",
    "parent": INDEX + "; ALTER TABLE {t} ADD u int UNIQUE; INSERT INTO {t} VALUES (1, 1); CREATE TABLE {t}_kid (k int REFERENCES {t} (u))",
    "generated": "CREATE TABLE {t} (k int CHECK ({e} > -k OR k > 0), g int GENERATED ALWAYS AS (k + {e}) STORED)",
}
ORDINARY = """CREATE DOMAIN past timestamptz CHECK (VALUE > '2000-01-01' AND VALUE < '2100-01-01');
CREATE TABLE parent (k int PRIMARY KEY, at timestamptz); CREATE INDEX ON parent ((at AT TIME ZONE 'UTC')); INSERT INTO parent VALUES (1);
CREATE TABLE usual (k int REFERENCES parent, at past, gone timestamptz) PARTITION BY RANGE (((at AT TIME ZONE 'UTC')::date));
CREATE TABLE rest PARTITION OF usual DEFAULT; CREATE INDEX ON usual (coalesce(gone, to_timestamp(0))) WHERE at > '2020-01-01' AND k < 2 ^ 31"""


def play(endpoint, setting, value, sql, block):
    client, answers = endpoint.wire(), []
    client.must(f"SET {setting} = '{value}'")
    for _ in range(3):
        client.must("BEGIN" if block else "")
        answers.append(client.execute(sql, 1).gist)
        client.must("COMMIT" if block else "")
    client.close()
    return answers


def case(site):
    server = site.postgres(fsync="off")
    server.sql(HELPERS)
    node = site.proxy(server)
    for n, (constant, setting, one, other) in enumerate(CONSTANTS):
        owner = server.wire(**{setting: one})
        if "time_tz" in constant and site.version < 17:
            continue
        first = owner.must(f"SELECT {constant} FROM (SELECT 1 AS k) AS one")[0][0]
        for place, ddl in PLACES.items() if n < 2 else [(place, PLACES[place]) for place in ("index", "parent")]:
            for block in False, True:
                table = f"{place}_{n}_{block}"
                owner.must(ddl.format(t=table, e=constant, value=re.sub(r"\bk\b", "VALUE", constant), first=first))
                write = f"INSERT INTO {table} VALUES ($1) RETURNING *"
                opens = {"parent": f"INSERT INTO {table}_kid VALUES ($1)", "predicate": f"SELECT k FROM {table} WHERE k = $1"}.get(place, write)
                for value, sql in (one, opens), (one if CONTROL else other, write):
                    same(*(play(endpoint, setting, value, sql, block) for endpoint in (server, node)), f"{sql} under {value}")
    server.sql(ORDINARY)
    node.await_merge(lambda: node.sql("INSERT INTO usual VALUES (1, '2024-01-01')"))


main(case)
