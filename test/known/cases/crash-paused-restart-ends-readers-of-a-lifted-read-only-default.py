"""A role's read-only default was lifted while a reader stayed connected; a later restart of the server under PAUSE ends that reader with 57P01.

Control: the default stays.
"""

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN; ALTER ROLE app SET default_transaction_read_only = on; CREATE TABLE history (n int); GRANT ALL ON history TO app")
    node = site.proxy(server)
    reader = node.wire(user="app")
    reader.must("SELECT count(*) FROM history")
    if not CONTROL:
        server.sql("ALTER ROLE app RESET default_transaction_read_only")
    reader.must("SELECT count(*) FROM history")
    node.console("PAUSE")
    server.stop()
    server.start()
    node.console("RESUME")
    reply = reader.query("SELECT count(*) FROM history")
    expect(reply.ok, f"after RESUME the reader gets {reply}")


main(case)
