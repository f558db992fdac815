"""A migration renames an enum's label from 'active' to 'legacy', and adds a new 'active'. The application then reconnects. A trigger sets the
state to 'active'. Directly, and if the insert passes through, new rows are 'active'. Merged ones are stored and returned as 'legacy', for
as long as the flush's backend keeps its plans.

Who meets it: plain use, after such a migration. After a rename alone, merged rows go on where every new connection gets 22P02. The stated limit
on renamed labels is about a client's own prepared statement, and says that the new name counts sooner, not later.
Control: merging is disabled at the console.
"""

from rig import CONTROL, main, same

INSERT = "INSERT INTO plan (name) VALUES ('x') RETURNING state"


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TYPE state AS ENUM ('draft', 'active')",
        "CREATE TABLE plan (name text, state state)",
        "CREATE FUNCTION activated() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.state := 'active'; RETURN NEW; END$$",
        "CREATE TRIGGER activated BEFORE INSERT ON plan FOR EACH ROW EXECUTE FUNCTION activated()",
    )
    node = site.proxy(server)
    if CONTROL:
        node.console("DISABLE MERGING")
    node.sql(*[INSERT] * 5)

    node.sql("ALTER TYPE state RENAME VALUE 'active' TO 'legacy'", "ALTER TYPE state ADD VALUE 'active'")
    same(server.sql(INSERT), node.sql(INSERT), "a new client's row")


main(case)
