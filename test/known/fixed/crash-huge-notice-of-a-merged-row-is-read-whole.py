"""A merged row's trigger sends a notice of 100 MB. The node holds it several times over, and no budget counts it.

Control: the insert is in a transaction, and so passes through.
"""

import pathlib
import re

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
    peak = int(re.search(r"VmHWM:\s*(\d+)", pathlib.Path(f"/proc/{node.process.pid}/status").read_text())[1]) >> 10
    expect(peak < 150, f"the node has had {peak} MB")


main(case)
