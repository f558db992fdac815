"""A table's DELETE policy calls a function that is marked IMMUTABLE, and makes a setting. No client deletes. A merged UPDATE runs that
function all the same, and the setting stays on the flush's backend, where this and other clients' updates read and store it.

Who meets it: contrived. The function must be marked falsely, and the table must have a policy for a role.
Control: the policy is for INSERT, which an UPDATE does not use either.
"""

from rig import CONTROL, main, same

UPDATE = "UPDATE doc SET editor = current_setting('app.user', true) WHERE id = $1 RETURNING editor"


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE ROLE app LOGIN",
        "CREATE TABLE doc (id int PRIMARY KEY, editor text)",
        "INSERT INTO doc VALUES (1)",
        "GRANT ALL ON doc TO app",
        """CREATE FUNCTION as_janitor() RETURNS boolean IMMUTABLE LANGUAGE plpgsql
          AS $$BEGIN PERFORM set_config('app.user', 'janitor', false); RETURN true; END$$""",
        "ALTER TABLE doc ENABLE ROW LEVEL SECURITY",
        "CREATE POLICY reads ON doc FOR SELECT TO app USING (true)",
        "CREATE POLICY edits ON doc FOR UPDATE TO app USING (true)",
        "CREATE POLICY other ON doc " + ("FOR INSERT TO app WITH CHECK" if CONTROL else "FOR DELETE TO app USING") + " (as_janitor())",
    )
    node, direct = site.proxy(server), server.wire(user="app").execute(UPDATE, 1).gist
    for _ in range(3):
        same(direct, node.wire(user="app").execute(UPDATE, 1).gist)


main(case)
