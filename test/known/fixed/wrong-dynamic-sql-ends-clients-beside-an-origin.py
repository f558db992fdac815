"""Beside a replication origin and a `SECURITY DEFINER` audit trigger with dynamic SQL, a change of password ends no connected client.

Control: the cluster has no origin. With EXPIRE=1 the password expires instead.
"""

import os

import psycopg

from rig import CONTROL, main, same


def case(site):
    server = site.postgres(hba="host all postgres 127.0.0.1/32 trust\nhost all all 127.0.0.1/32 scram-sha-256\n")
    server.sql(
        "CREATE ROLE app LOGIN",
        "CREATE TABLE t (n int); CREATE TABLE t_audit (n int); GRANT ALL ON t, t_audit TO app",
        "CREATE FUNCTION audit() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql AS $$BEGIN EXECUTE format('INSERT INTO %I VALUES ($1)', TG_TABLE_NAME || '_audit') USING NEW.n; RETURN NEW; END$$",
        "CREATE TRIGGER audit AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION audit()",
        "SELECT 1" if CONTROL else "SELECT pg_replication_origin_create('old_migration')",
    )
    seen = []
    for end in server, site.proxy(server):
        server.sql("ALTER ROLE app PASSWORD 'a' VALID UNTIL 'infinity'")
        writer, *readers = [psycopg.connect(end.url("app", password="a"), autocommit=True) for _ in range(3)]
        for reader in readers:
            reader.execute("TABLE t")
        server.sql("ALTER ROLE app VALID UNTIL '2020-01-01'" if os.environ.get("EXPIRE") else "ALTER ROLE app PASSWORD 'b'")
        codes = []
        for client, sql in [(writer, "INSERT INTO t VALUES (1)")] * 6 + [(reader, "TABLE t") for reader in readers]:
            try:
                client.execute(sql)
                codes.append("ok")
            except psycopg.Error as error:
                codes.append(error.sqlstate or "closed")
        seen.append(codes)
    same(*seen)


main(case)
