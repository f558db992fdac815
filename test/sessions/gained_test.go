package sessions

import (
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// A client is connected when its database gains a default for a custom setting. No new backend can lack that name.
func TestGainedSettingIsNeverReadAsEmpty(t *testing.T) {
	t.Parallel()
	const (
		read   = "current_setting('app.tenant', true)"
		schema = `CREATE TABLE names AS SELECT 'app.tenant' AS name; CREATE TABLE notes (tenant text DEFAULT nullif(` + read + `, ''));
CREATE VIEW bare AS SELECT ` + read + `; CREATE VIEW masked AS SELECT coalesce(` + read + `, ''); CREATE VIEW other AS SELECT coalesce(` + read + `, 'none');
CREATE FUNCTION named(name text) RETURNS text STABLE LANGUAGE plpgsql AS $$BEGIN RETURN current_setting(name, true); END$$;
CREATE FUNCTION claim(name text) RETURNS text STABLE LANGUAGE sql AS $$SELECT current_setting('request.' || name, true)$$;
CREATE FUNCTION of_app(name text) RETURNS text STABLE LANGUAGE sql AS $$SELECT current_setting('APP.' || name, true)$$;
CREATE FUNCTION tenant() RETURNS text STABLE LANGUAGE sql AS $$SELECT NULLIF(pg_catalog.` + read + `, ''::text)$$;
GRANT ALL ON ALL TABLES IN SCHEMA public TO app`
	)
	tell := []string{
		"SELECT " + read, "SELECT current_setting('App.Tenant')", "SHOW app.tenant", "SELECT * FROM bare", "SELECT * FROM other",
		"SELECT current_setting(n.name, true) FROM names n, pg_settings LIMIT 1", "SELECT named(name) FROM names", "SELECT of_app(substr(name, 5)) FROM names",
		"SELECT nullif(current_setting('app.tenant'), '')", "SELECT nullif(" + read + " || 'x', '')", "SELECT nullif(" + read + ", '' || 'x')", "SELECT nullif('', " + read + ")",
		"SELECT coalesce(" + read + ", 'none')", "SELECT nullif(" + read + ", ''), " + read, "INSERT INTO notes VALUES (" + read + ") RETURNING *",
	}
	blind := []string{
		"SELECT nullif(" + read + ", '')", "SELECT coalesce(" + read + ", '')", "SELECT * FROM masked", "SELECT tenant()", "INSERT INTO notes DEFAULT VALUES RETURNING *",
		"SELECT claim(name) FROM names", "SELECT current_setting('app.other', true)", "SHOW work_mem", "SELECT setting FROM pg_settings WHERE name = 'work_mem'",
	}
	harness.EachUndisturbed(t, func(t *testing.T, pg *harness.Postgres) {
		s := stageWith(t, pg, schema, allRide)
		c := s.connect(t, asIs)
		var holders []*harness.Client
		for range 6 {
			holders = append(holders, s.proxied.Dial(t))
		}
		for _, db := range []harness.Target{s.direct, s.behind} {
			pg.Admin().Exec(t, "ALTER DATABASE "+db.Database+" SET app.tenant = 'acme'")
		}
		if !slices.ContainsFunc(holders, func(holder *harness.Client) bool { return holder.Query("BEGIN; SELECT "+read).Code() == "55000" }) {
			t.Fatal("older backends are left") // each of the others keeps one
		}
		for _, sql := range tell {
			for range 3 {
				if replies := c.proxied.Query(sql); replies.Code() != "55000" {
					s.same(t, harness.Query(sql), c.direct.Query(sql), replies)
				}
			}
		}
		for _, sql := range blind {
			s.same(t, harness.Query(sql), c.direct.Query(sql), c.proxied.Query(sql))
		}
		if replies := c.proxied.Query("SELECT coalesce(" + read + ", 'other')"); slices.Contains(replies.Rows(), "") {
			t.Error("a statement has got the verdict on one with another literal")
		}
	})
}
