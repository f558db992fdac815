"""advise, run as a superuser, must run none of an application role's code: that could write, or leave the role that was set."""

import subprocess

from rig import PGCARPOOL, expect, main


def case(site):
    pg = site.postgres(shared_preload_libraries="pg_stat_statements")
    pg.sql("CREATE EXTENSION pg_stat_statements; CREATE ROLE app LOGIN; CREATE SCHEMA app AUTHORIZATION app")
    spy = "RAISE LOG 'ran %s as %% for %%', current_user, session_user; PERFORM pg_catalog.nextval('app.s')"
    pg.sql(
        f"""CREATE SEQUENCE s;
      CREATE FUNCTION most() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN {spy % "most"}; RETURN 9; END$$;
      CREATE FUNCTION eq(text, text) RETURNS bool LANGUAGE plpgsql AS $$BEGIN {spy % "operator"}; RETURN pg_catalog.texteq($1, $2); END$$;
      CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
      CREATE DOMAIN d AS int CHECK (VALUE < most());
      CREATE TABLE t (k int); CREATE TRIGGER keep BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION keep();
      CREATE TABLE u (k d, a d[], n int CHECK (n < most())); CREATE INDEX ON u ((k + most()));
      CREATE OPERATOR = (leftarg = text, rightarg = text, function = eq);
      ALTER ROLE app SET search_path = app, pg_catalog""",
        user="app",
    )
    pg.sql("INSERT INTO t VALUES (1)", "INSERT INTO u VALUES (1, '{1}', 1)", user="app")
    before, at = pg.value("SELECT last_value FROM app.s"), len(pg.log())
    subprocess.run([PGCARPOOL, "advise", "--watch", "0s", "--upstream", pg.url()], check=True, capture_output=True)
    ran = sorted({line.split("LOG:  ")[1] for line in pg.log()[at:].splitlines() if "LOG:  ran" in line})
    expect(
        not ran and before == pg.value("SELECT last_value FROM app.s"),
        f"advise {ran}; a sequence went from {before} to {pg.value('SELECT last_value FROM app.s')}",
    )


main(case)
