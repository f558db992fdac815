"""A document's number is its series joined to a gapless counter: VALUES ($1, $2 || next_number()). A draft has no series. Directly the planner
reduces NULL || f() to NULL, so a draft takes no number and the invoices get A1, A2, A3. Through a node the function runs for each draft
too, and commits its update: the invoices get A2, A4, A6. A function's inserts, draws, notices and notifications are added in the same way.

Who meets it: plain use of an uncommon statement, with one client. It takes a function that acts, as an operand of a strict operator or function in
VALUES, beside a parameter or literal that is NULL. The statement is unnamed, so directly it never has a generic plan.
Control: the drafts have the series 'D'.
"""

from rig import CONTROL, main, same

INSERT = "INSERT INTO document VALUES ($1, $2 || next_number()) RETURNING number"


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE counter (id int PRIMARY KEY, n int)",
        "CREATE TABLE document (id int PRIMARY KEY, number text)",
        "CREATE FUNCTION next_number() RETURNS text LANGUAGE plpgsql AS "
        "$$DECLARE taken int; BEGIN UPDATE counter SET n = n + 1 WHERE id = 1 RETURNING n INTO taken; RETURN taken; END$$",
    )

    def numbers(endpoint):
        server.sql("TRUNCATE counter, document", "INSERT INTO counter VALUES (1, 0)")
        client = endpoint.wire()
        replies = [client.execute(INSERT, i, series) for i, series in enumerate(["D" if CONTROL else None, "A"] * 3)]
        return [reply.code or reply.rows[0][0] for reply in replies], server.value("SELECT n FROM counter")

    same(numbers(server), numbers(site.proxy(server)), "the numbers and the counter")


main(case)
