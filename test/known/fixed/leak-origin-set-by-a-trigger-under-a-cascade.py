"""A replication origin that a trigger sets under a cascading delete reaches no other client's rows."""

import time

from rig import CONTROL, main, same


def case(site):
    server = site.postgres(track_commit_timestamp="on")
    server.sql(
        "CREATE ROLE app LOGIN; CREATE TABLE history (n serial); CREATE TABLE steps AS SELECT 'pg_replication_origin_session_setup' AS step",
        "CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int REFERENCES parent ON DELETE CASCADE); INSERT INTO parent VALUES (1), (2); INSERT INTO child TABLE parent",
        f"CREATE FUNCTION mark() RETURNS trigger {'SECURITY DEFINER' * CONTROL} LANGUAGE plpgsql AS $$BEGIN EXECUTE format('SELECT %I(%L)', (TABLE steps), 'o' || OLD.id); RETURN OLD; END$$",
        "CREATE TRIGGER mark BEFORE DELETE ON child FOR EACH ROW EXECUTE FUNCTION mark(); GRANT ALL ON history, history_n_seq, parent TO app",
        "SELECT pg_replication_origin_create('o1'), pg_replication_origin_create('o2')",
    )
    seen = []
    for n, end in enumerate((server, site.proxy(server)), 1):
        deleter, *others = [end.wire(user="app") for _ in range(7)]
        deleter.must(f"DELETE FROM parent WHERE id = {n}")
        time.sleep(0.3)
        for other in others:  # each takes another backend
            other.must("BEGIN; INSERT INTO history DEFAULT VALUES")
        for other in others:
            other.must("COMMIT")
        seen.append(server.value("SELECT count(*) FROM history WHERE (pg_xact_commit_timestamp_origin(xmin)).roident <> 0"))
    same(*seen, "other clients' rows with an origin")


main(case)
