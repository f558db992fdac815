package access

import (
	"fmt"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

const loginTrigger = `
CREATE ROLE tenant; GRANT tenant TO app; CREATE SCHEMA acme AUTHORIZATION tenant;
CREATE TABLE audit (program text); GRANT ALL ON audit TO app;
CREATE TABLE acme.t (LIKE t INCLUDING ALL); GRANT ALL ON acme.t TO tenant;
CREATE FUNCTION on_login() RETURNS event_trigger LANGUAGE plpgsql AS $$
DECLARE program text := current_setting('application_name');
BEGIN
  IF session_user <> 'app' THEN RETURN; END IF;
  IF program = 'psql' THEN RAISE 'not with this program' USING ERRCODE = '28000'; END IF;
  INSERT INTO public.audit VALUES (program);
  PERFORM set_config('app.program', program, false);
  IF program = 'stager' THEN CREATE TEMP TABLE staging AS SELECT 7 AS n; END IF;
  IF program <> 'plain' THEN SET search_path = acme; SET ROLE tenant; END IF;
END $$;
CREATE EVENT TRIGGER on_login ON login EXECUTE FUNCTION on_login()`

func TestLoginTriggerSeesEachClientAndSetsUpOnlyThatOne(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		if install.Major < 17 {
			t.Skip("login triggers came with PostgreSQL 17")
		}
		s := newSite(t, localpg.Options{Install: install, HBA: passwordRules})
		proxy := harness.StartProxy(t, s.URL, "--login-cache", "1h")
		pairs := [][2]*harness.Client{{s.app.Dial(t), s.app.Via(proxy.Addr).Dial(t)}} // from before the trigger
		s.exec(t, loginTrigger)
		s.exec(t, "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'app' AND pid <> "+fmt.Sprint(pairs[0][0].PID))

		psql := s.app.With("application_name", "psql")
		expect(t, "a client that it refuses", try(psql.Via(proxy.Addr)), try(psql))
		for _, program := range []string{"shop", "shop", "plain", "stager"} {
			target := s.app.With("application_name", program)
			pairs = append(pairs, [2]*harness.Client{target.Dial(t), target.Via(proxy.Addr).Dial(t)})
		}
		expect(t, "the audit", s.admin.Value(t, "SELECT string_agg(program, ' ' ORDER BY program) FROM audit WHERE program <> ''"),
			"plain plain shop shop shop shop stager stager")
		for _, sql := range []string{
			"SELECT current_user, current_schema, current_setting('application_name'), coalesce(current_setting('app.program', true), '')",
			insert, "SET work_mem = '8MB'", "BEGIN; " + insert + "; COMMIT", "SELECT to_regclass('staging') IS NULL",
			"RESET ALL", "SELECT current_user, current_schema, current_setting('application_name')",
		} {
			for _, pair := range pairs {
				expect(t, sql, fmt.Sprint(pair[1].Query(sql).Rows()), fmt.Sprint(pair[0].Query(sql).Rows()))
			}
		}
		expect(t, "rows in the trigger's schema", s.admin.Value(t, "SELECT count(*) FROM acme.t"), "12")
	})
}

func TestNoLoginTriggerFiresDuringAPause(t *testing.T) {
	s := oneSite(t, "CREATE DATABASE shop")
	if harness.Installs(t)[0].Major < 17 {
		t.Skip("login triggers came with PostgreSQL 17")
	}
	shop := inDatabase(s.admin, "shop")
	shop.Exec(t, "CREATE TABLE t ()", loginTrigger)
	proxy := harness.StartProxy(t, s.URL)
	s.console(proxy).Exec(t, "PAUSE")
	expectLogin(t, "during the pause", inDatabase(s.app, "shop").Via(proxy.Addr), "57P03")
	expect(t, "audit rows", shop.Value(t, "SELECT count(*) FROM audit"), "0")
	s.console(proxy).Exec(t, "RESUME")
	harness.Eventually(t, "a login", func() bool { return try(inDatabase(s.app, "shop").Via(proxy.Addr)) == "ok" })
}
