"""A domain's check calls a SQL function. The backend keeps what its first client made of that, and stores a second client's row that directly fails:

- right: the second client's role (SET LOCAL ROLE) may not execute the function, so it should get 42501;
- words: to_tsvector('words', ..) names each tenant's own configuration, with no cast;
- operator: citext's <> is on one client's path only.

Who meets it: plain use, though seldom. f9b920d has each of them too.
Control: the functions are in PL/pgSQL, so they are not inlined.
"""

from rig import CONTROL, main, same

# The type, the body, the value, and what each of the two clients sets.
WAYS = {
    "right": ("text", "length($1) > 0", "x", "role = clerk", "role = guest"),
    "words": ("text", "length(to_tsvector('words', $1)) > 0", "und", "search_path = en, public", "search_path = de, public"),
    "operator": ("ext.citext", "$1 <> 'admin'", "Admin", "search_path = public", "search_path = ext, public"),
}


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE ROLE clerk; CREATE ROLE guest; CREATE ROLE app LOGIN IN ROLE clerk, guest",
        "CREATE SCHEMA ext; CREATE SCHEMA en; CREATE SCHEMA de; GRANT USAGE ON SCHEMA ext, en, de TO public; CREATE EXTENSION citext SCHEMA ext",
        "CREATE TEXT SEARCH CONFIGURATION en.words (copy = english); CREATE TEXT SEARCH CONFIGURATION de.words (copy = german)",
    )
    for name, (base, test, *_) in WAYS.items():
        body = f"plpgsql AS $$BEGIN RETURN {test}; END$$" if CONTROL else f"sql AS $$SELECT {test}$$"
        server.sql(
            f"SET search_path = public, en; CREATE FUNCTION ok_{name}({base}) RETURNS bool STABLE LANGUAGE {body}",
            f"CREATE DOMAIN d_{name} AS {base} CHECK (ok_{name}(VALUE)); CREATE TABLE t_{name} (v d_{name}); GRANT INSERT ON t_{name} TO public",
        )
    server.sql("REVOKE ALL ON FUNCTION ok_right FROM public; GRANT EXECUTE ON FUNCTION ok_right TO clerk")

    def stored(endpoint):
        counts = {}
        for name, (_, _, value, *settings) in WAYS.items():
            server.sql(f"DELETE FROM t_{name}")
            for client, setting in [(endpoint.wire(user="app"), setting) for setting in settings] * 3:
                for statement in ("BEGIN", f"SET LOCAL {setting}", f"INSERT INTO t_{name} VALUES ('{value}')", "COMMIT"):
                    client.query(statement)
            counts[name] = server.value(f"SELECT count(*) FROM t_{name}")
        return counts

    same(stored(server), stored(site.proxy(server)), "rows stored of 6")


main(case)
