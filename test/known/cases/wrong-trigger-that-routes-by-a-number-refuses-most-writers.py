"""A trigger routes each row to a table whose name ends in one of its integers. Of 40 writers on 16 backends, all past the eighth get 53300.

The first eight keep their backends, although they are idle. Directly, and through 26056ac, all are served.

Who meets it: plain use, where tables are partitioned by triggers. Any other code that is not proved has the same end.
Control: the name goes through quote_ident.
"""

import concurrent.futures

from rig import CONTROL, expect, main

NAME = "quote_ident('reading_' || NEW.site)" if CONTROL else "'reading_' || NEW.site"
ROUTE = f"""CREATE FUNCTION route() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE 'INSERT INTO ' || {NAME} || ' VALUES ($1.*)' USING NEW;
  RETURN NULL;
END $$"""


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE reading (site int, meter int)", *(f"CREATE TABLE reading_{n} () INHERITS (reading)" for n in range(3)))
    server.sql(ROUTE, "CREATE TRIGGER route BEFORE INSERT ON reading FOR EACH ROW EXECUTE FUNCTION route()")
    node = site.proxy(server, "--max-backends", 16, "--backend-wait", "5s")
    clients = [node.wire() for _ in range(40)]

    def write(meter):
        return clients[meter].execute("INSERT INTO reading VALUES ($1, $2)", meter % 3, meter)

    with concurrent.futures.ThreadPoolExecutor(len(clients)) as writers:
        failed = [reply for reply in writers.map(write, range(len(clients))) if not reply.ok]
    expect(not failed, f"{len(failed)} of {len(clients)} writers failed: {failed[:1]}")


main(case)
