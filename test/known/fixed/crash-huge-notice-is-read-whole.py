"""A notice or an error of 64 MB reaches its client whole, and the node does not hold it. Nor does it hold as many bytes of small notices from a commit.

Control: the texts are short.
"""

import pathlib
import re

from rig import CONTROL, expect, main, same

MB = 0 if CONTROL else 64
SCHEMA = """CREATE TABLE t (level text, bytes int); CREATE TABLE late (LIKE t);
CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
  IF NEW.level = 'error' THEN RAISE '%', repeat('x', NEW.bytes); END IF; RAISE NOTICE '%', repeat('x', NEW.bytes); RETURN NEW; END$$;
CREATE TRIGGER tell BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION tell();
CREATE CONSTRAINT TRIGGER tell AFTER INSERT ON late INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION tell()"""
STATEMENTS = (
    f"DO $$BEGIN RAISE NOTICE '%', repeat('x', {MB << 20}); END$$",
    f"INSERT INTO t VALUES ('error', {MB << 20})",
    f"INSERT INTO late SELECT 'notice', 65536 FROM generate_series(0, {MB * 16})",
    f"INSERT INTO late SELECT level, {MB << 15} FROM unnest('{{notice,notice}}'::text[]) level RETURNING level",
    f"INSERT INTO late SELECT level, {MB << 15} FROM unnest('{{notice,error}}'::text[]) level RETURNING level",
)


def case(site):
    server = site.postgres(log_min_messages="panic")
    server.sql(SCHEMA)
    node = site.proxy(server)
    clients = [end.wire(timeout=120) for end in (server, node)]
    for sql in STATEMENTS:
        direct, proxied = (client.query(sql) for client in clients)
        same((direct.kinds, direct.gist), (proxied.kinds, proxied.gist), sql)
        expect((direct.notices, direct.errors) == (proxied.notices, proxied.errors), f"{sql}: the texts differ")
        peak = int(re.search(r"VmHWM:\s*(\d+)", pathlib.Path(f"/proc/{node.process.pid}/status").read_text())[1]) >> 10
        expect(peak < 120, f"{sql}: the node has had {peak} MB")


main(case)
