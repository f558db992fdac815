"""Each tenant has a sequence for its invoices, from which a proved trigger draws by a computed name. Behind an insert the client asks for
currval('tenant_80.invoice_no'). That works for the first 64 sequences of the database, and gets 55000 for all others. The client is not pinned.

Control: the tenant is the 20th.
Found by a model filling the node's bounds.
"""

from rig import CONTROL, main, same

TENANT = 20 if CONTROL else 80


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql(
        ";".join(f"CREATE SCHEMA tenant_{n} CREATE SEQUENCE invoice_no" for n in range(100)),
        "CREATE TABLE invoices (tenant int, no int); CREATE TABLE audit (id serial)",
        """CREATE FUNCTION number() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
          NEW.no := nextval('tenant_' || NEW.tenant || '.invoice_no'); INSERT INTO audit DEFAULT VALUES; RETURN NEW; END$$""",
        "CREATE TRIGGER number BEFORE INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION number()",
    )
    node, answers = site.proxy(server), []
    for client in server.wire(), node.wire():
        drawn = client.must(f"INSERT INTO invoices VALUES ({TENANT}) RETURNING no")
        reply = client.query(f"SELECT currval('tenant_{TENANT}.invoice_no')")
        answers.append(reply.code or reply.rows == drawn)
    assert not node.console("SHOW PINS")
    same(*answers, "currval() is the drawn value")


main(case)
