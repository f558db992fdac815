"""A merged row's trigger sends a notice of 100 MB. The node holds it several times over, and no budget counts it.

Control: the insert is in a transaction, and so passes through.
"""

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE t (bytes int)",
        "CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE NOTICE '%', repeat('x', NEW.bytes); RETURN NEW; END$$",
        "CREATE TRIGGER tell BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION tell()",
    )
    node = site.proxy(server)
    node.wire(timeout=120).must(("BEGIN; " if CONTROL else "") + "INSERT INTO t VALUES (100000000)")
    expect(node.megabytes() < 200, f"the node has {node.megabytes()} MB")


main(case)
