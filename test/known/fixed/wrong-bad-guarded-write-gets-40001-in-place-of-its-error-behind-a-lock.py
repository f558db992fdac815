"""A write guarded by `at < now()` waits for a row lock, and then fails for a reason of its own. It gets 40001 "retry" in place of that error:
for a CHECK in a unit of two writes (23514), a deferred foreign key (23503), a policy (42501) or a trigger's bad cast (22P02).
The release gives the true error in each. On a busy machine it also happens now and then with no lock, through flight.needsItsTime.

Control: the writes have no guard, and store a constant time.
Found by a model testing the fixes to lending and to blocked rows.
"""

from rig import CONTROL, Query, main, same, until

UPDATE = "UPDATE {t} SET n = n + {n}, at = now() WHERE k = {k}" + ("" if CONTROL else " AND at < now()")
UPSERT = "INSERT INTO {t} AS t VALUES ({k}, {n}, now()) ON CONFLICT (k) DO UPDATE SET n = t.n + EXCLUDED.n, at = EXCLUDED.at" + (
    "" if CONTROL else " WHERE t.at < EXCLUDED.at"
)
TRIGGER = """CREATE FUNCTION {t}() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN IF NEW.n < 0 THEN %s; END IF; RETURN NEW; END$$;
CREATE TRIGGER x BEFORE UPDATE ON {t} FOR EACH ROW EXECUTE FUNCTION {t}()"""
KINDS = {
    "unit": ("ALTER TABLE {t} ADD CHECK (n >= 0)", UPDATE + "; INSERT INTO log VALUES (1)"),
    "deferred": ("ALTER TABLE {t} ADD FOREIGN KEY (n) REFERENCES parent DEFERRABLE INITIALLY DEFERRED", UPSERT),
    "policy": ("ALTER TABLE {t} ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY p ON {t} USING (true) WITH CHECK (n >= 0)", UPDATE),
    "bad_cast": (TRIGGER % "NEW.n := ('x' || NEW.n)::int", UPDATE),
}


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN; GRANT ALL ON SCHEMA public TO app")
    server.sql("CREATE TABLE log (n int); CREATE TABLE parent (n int PRIMARY KEY); INSERT INTO parent SELECT generate_series(0, 99)", user="app")
    for t, (ddl, _) in KINDS.items():
        server.sql(
            f"CREATE TABLE {t} (k int PRIMARY KEY, n int, at timestamptz); INSERT INTO {t} VALUES (1, 0, now()), (2, 0, now())", ddl.format(t=t), user="app"
        )

    def play(endpoint, t):
        client, holder, write = endpoint.wire(user="app"), server.wire(), KINDS[t][1].replace("now()", "'2020-01-01'" if CONTROL else "now()")
        for _ in range(5):
            client.query(write.format(t=t, k=2, n=1))
        holder.must(f"UPDATE {t} SET n = 10 WHERE k = 1")
        holder.must(f"BEGIN; UPDATE {t} SET n = 0 WHERE k = 1")
        client.send(Query(write.format(t=t, k=1, n=-5)))
        assert until(lambda: server.sql("SELECT 1 FROM pg_locks WHERE NOT granted AND waitstart < now() - interval '0.6 s'"))
        holder.must("COMMIT")
        return client.read().code

    node = site.proxy(server)
    same({t: play(server, t) for t in KINDS}, {t: play(node, t) for t in KINDS}, "errors")


main(case)
