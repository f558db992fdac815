"""Two inserts in one simple query outlived their client's statement_timeout in a slow trigger, and were stored. Directly they fail with 57014.

Control: the two inserts go as extended messages under one Sync.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same

INSERT = "INSERT INTO t (ms) VALUES ({})"


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE t (ms int)",
        """CREATE FUNCTION work() RETURNS trigger LANGUAGE plpgsql AS $$
           DECLARE done timestamptz := clock_timestamp() + NEW.ms * interval '1 ms';
           BEGIN WHILE clock_timestamp() < done LOOP END LOOP; RETURN NEW; END $$""",
        "CREATE TRIGGER work BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION work()",
    )
    node = site.proxy(server)

    def pair(client, ms):
        texts = [INSERT.format(0), INSERT.format(ms)]
        if CONTROL:
            return client.send(*[Parse(text) + Bind() + Execute() for text in texts], SYNC).read()
        return client.query("; ".join(texts))

    def outcome(endpoint):
        client = endpoint.wire()
        for _ in range(20):
            assert pair(client, 0).ok
        client.must("SET statement_timeout = 100")
        server.sql("DELETE FROM t")
        reply = pair(client, 250)
        return reply.code, server.value("SELECT count(*) FROM t")

    same(outcome(server), outcome(node), "error and stored rows")


main(case)
