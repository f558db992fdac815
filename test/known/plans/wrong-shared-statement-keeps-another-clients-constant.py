"""Two clients prepare the same text with a literal: one gets the other's 'now', regclass or reading of a time, not its own.

Control: the other client's text differs by a comment.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same


def ask(client, *messages):
    if not (reply := client.send(*messages, SYNC).read()).ok:
        raise RuntimeError(reply)
    time.sleep(0.1)  # so that the next client finds the same backend free
    return reply.rows


def run(sql):
    return Parse(sql) + Bind() + Execute()


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE SCHEMA tenant",
        "CREATE TABLE event ()",
        "CREATE FUNCTION stamp() RETURNS timestamptz STABLE LANGUAGE sql AS $$SELECT 'now'::timestamptz$$",
        "CREATE FUNCTION noon() RETURNS timestamptz STABLE LANGUAGE sql AS $$SELECT '2024-01-01 12:00'::timestamptz$$",
    )

    def second_client(endpoint, sql, before=(), between="SELECT"):
        """One client prepares and runs sql; then comes `between`; then a second prepares it. Returns the second's value and between's rows."""
        first, second = (endpoint.wire(search_path="tenant, public", TimeZone="UTC") for _ in range(2))
        for _ in range(2):  # the first time, the node studies the names
            ask(first, run(sql))
        ask(first, run("BEGIN"), *before, Parse(sql + (" -- other" if CONTROL else ""), "s"), Bind(statement="s"), Execute())
        rows = server.sql(between)
        ask(second, Parse(sql, "s"))
        ask(first, run("COMMIT"))
        return ask(second, Bind(statement="s"), Execute())[0][0], rows

    def is_recent(endpoint, expression):
        value, [(before,)] = second_client(endpoint, f"SELECT extract(epoch FROM {expression})", between="SELECT extract(epoch FROM now())")
        return float(value) >= float(before)

    def play(endpoint):
        server.sql("DROP TABLE IF EXISTS tenant.event")
        schema = "SELECT relnamespace::regnamespace FROM pg_class WHERE oid = 'event'::regclass"
        india, tokyo = run("SET LOCAL timezone_abbreviations = 'India'"), run("SET LOCAL TimeZone = 'Asia/Tokyo'")
        return {
            "long 'now' is recent": is_recent(endpoint, """upper('["2020-01-01 00:00:00+00:00","now")'::tstzrange)"""),
            "function's 'now' is recent": is_recent(endpoint, "stamp()"),
            "regclass": second_client(endpoint, schema, between="CREATE TABLE tenant.event ()")[0],
            "12:00 IST": second_client(endpoint, "SELECT '2024-01-01 12:00 IST'::timestamptz", [india])[0][11:],
            "12:00": second_client(endpoint, "SELECT noon()", [tokyo])[0][11:],
        }

    direct = play(server)
    if list(direct.values()) != [True, True, "tenant", "10:00:00+00", "12:00:00+00"]:
        raise RuntimeError(direct)
    same(direct, play(site.proxy(server)))


main(case)
