"""A domain's check calls SQL functions that not every role may execute. Whatever other clients have done, a role without that right gets 42501.

And where the login's roles have all of those rights or none, transactions that change the role share their backends.
Control: every role has the right.
"""

import random

from rig import CONTROL, expect, main, same

TIMES = 30
SCHEMA = """CREATE ROLE web; CREATE ROLE guest; CREATE ROLE half; CREATE ROLE late;
CREATE ROLE gateway LOGIN NOINHERIT IN ROLE web, guest; CREATE ROLE app LOGIN IN ROLE web, guest;
CREATE ROLE mixed LOGIN IN ROLE web, guest, half; CREATE ROLE strong LOGIN IN ROLE web;
CREATE FUNCTION has_at(text) RETURNS bool IMMUTABLE LANGUAGE sql AS $$SELECT $1 ~ '@'$$;
CREATE FUNCTION is_short(text) RETURNS bool IMMUTABLE RETURN length($1) < 9;
CREATE FUNCTION wrapper(text) RETURNS bool IMMUTABLE RETURN has_at($1);
CREATE DOMAIN mail text CHECK (has_at(VALUE)) CHECK (is_short(VALUE)); CREATE DOMAIN own_mail mail NOT NULL; CREATE DOMAIN wrapped text CHECK (wrapper(VALUE));
CREATE TABLE mails (a mail); CREATE TABLE own_mails (a own_mail); CREATE TABLE wrappeds (a wrapped); GRANT ALL ON mails, own_mails, wrappeds TO PUBLIC"""
RIGHTS = "REVOKE ALL ON FUNCTION has_at, is_short FROM PUBLIC; GRANT EXECUTE ON FUNCTION has_at, is_short TO web; GRANT EXECUTE ON FUNCTION has_at TO half"


def insert(endpoint, login, role, table, value="a@b"):
    client = endpoint.wire(login)
    for sql in ("BEGIN", "SELECT 2", *[f"SET LOCAL ROLE {role}"] * bool(role)):
        client.must(sql)
    code = client.execute(f"INSERT INTO {table} VALUES ($1)", value).code
    client.must("COMMIT")
    client.must(";")  # answered once the backend is free again
    client.close()
    return code


def case(site):
    server = site.postgres(log_connections="on")
    server.sql(SCHEMA, "SELECT" if CONTROL else RIGHTS)
    node, chance = site.proxy(server), random.Random(1)

    def compare(*step):
        same(insert(server, *step), insert(node, *step), str(step))

    strict = node.wire("gateway", options="-c exit_on_error=on")
    reply = strict.query("BEGIN ISOLATION LEVEL SERIALIZABLE; SET LOCAL ROLE web; INSERT INTO mails VALUES ('a@b'); COMMIT")
    expect(reply.ok, f"a client that allows no error got {reply}")

    for login, roles in (("gateway", ("web", "guest", "")), ("app", ("web", "guest", "")), ("strong", ("web", ""))):
        before = server.log().count(f"authorized: user={login}")
        for _ in range(TIMES):
            compare(login, chance.choice(roles), chance.choice(("mails", "own_mails")), chance.choice(("a@b", "a@b", "ab")))
        opened = server.log().count(f"authorized: user={login}") - before - TIMES
        expect(opened < TIMES // 2, f"{TIMES} transactions of {login} opened {opened} backends")

    for _ in range(2):  # a new constraint makes a backend read the checks again
        server.sql("CREATE TEMP TABLE other (n int CHECK (n > 0))")
        compare("gateway", "web", "mails")
        compare("gateway", "guest", "mails")
    for role in ("web", "guest", "half", "guest", "web", "half"):
        compare("gateway", role.replace("half", "web"), "wrappeds")
        compare("mixed", role, "mails")
    compare("strong", "web", "mails")
    server.sql("GRANT late TO strong")
    compare("strong", "late", "mails")


main(case)
