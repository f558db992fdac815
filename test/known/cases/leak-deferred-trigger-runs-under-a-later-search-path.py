"""A deferred trigger runs under a search path that its transaction has set since. What it does there is not proved.

Here a job queues an entry, and then turns to a tenant's schema. At the commit the entry's trigger writes to that tenant's audit table. The
backend keeps the value that this has drawn, so the next client gets it from lastval(). The job itself gets an older one. A setting that such
code makes stays on the backend in the same way.

Who meets it: plain use, though seldom: over eight schemas with the same names, deferred code that names no schema, and a transaction that
changes its path behind the write.
Control: the path is set ahead of the write.
"""

from rig import CONTROL, expect, main

WRITE, TURN = "INSERT INTO public.entries VALUES ('paid')", "SET LOCAL search_path = tenant1"


def case(site):
    server = site.postgres(autovacuum="off")
    for n in range(10):
        server.sql(f"CREATE SCHEMA tenant{n}", f"CREATE TABLE tenant{n}.audit (id serial, what text)")
    server.sql(
        "CREATE TABLE entries (what text)",
        "CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit (what) VALUES (NEW.what); RETURN NULL; END'",
        "CREATE CONSTRAINT TRIGGER note AFTER INSERT ON entries DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note()",
    )

    def faults(endpoint):
        job, other, found = endpoint.wire(), endpoint.wire(), []
        for _ in range(8):
            for statement in ["BEGIN", *([TURN, WRITE] if CONTROL else [WRITE, TURN]), "COMMIT"]:
                job.must(statement)
            drawn = server.sql("SELECT max(id) FROM tenant1.audit")
            if leaked := other.query("SELECT lastval()").rows:
                found.append(f"a client that has drawn nothing got lastval() {leaked[0][0]}")
            if (own := job.query("SELECT lastval()")).rows != drawn:
                found.append(f"the job drew {drawn[0][0]} and got {own.rows[0][0] if own.rows else own.code}")
        return found

    if faults(server):
        raise RuntimeError("a direct connection has the same fault")
    found = faults(site.proxy(server))
    expect(not found, "; ".join(found[:2]))


main(case)
