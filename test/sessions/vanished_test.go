package sessions

import (
	"testing"

	"pgcarpool/test/harness"
)

// TestVanishedDefinitionsOnAWarmBackend plays its scripts once more without a crowd, so that the proxy cannot
// read a definition for another client's sake, and the next client gets the very same backend.
func TestVanishedDefinitionsOnAWarmBackend(t *testing.T) {
	t.Parallel()
	for _, sc := range readScripts(t, "testdata/vanished.txt") {
		for _, protocol := range sc.protocols() {
			t.Run(sc.title+"/"+protocol, func(t *testing.T) {
				t.Parallel()
				harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
					play(t, quietStage(t, pg), sc.lines, protocol == "extended")
				})
			})
		}
	}
}

func TestAnEventTriggerComesAndGoes(t *testing.T) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		s := quietStage(t, pg)
		admin := s.behind.As(pg.Admin().User, pg.Admin().Password)
		admin.Exec(t, "CREATE FUNCTION on_ddl() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM set_secret('event'); END $$")
		a := s.proxied.Dial(t)
		a.MustQuery(t, "CREATE TABLE first ()")
		a.MustQuery(t, "BEGIN")
		admin.Exec(t, "CREATE EVENT TRIGGER passing ON ddl_command_end EXECUTE FUNCTION on_ddl()")
		a.MustQuery(t, "LOCK private")
		a.MustQuery(t, "CREATE TABLE second ()")
		admin.Exec(t, "DROP EVENT TRIGGER passing")
		a.MustQuery(t, "COMMIT")
		if got := s.proxied.Value(t, "SELECT current_setting('app.secret', true) IS NULL"); got != "t" {
			t.Error("the next client has the setting")
		}
		if got := a.MustQuery(t, "SHOW app.secret"); got[0] != "event" {
			t.Errorf("its own client has %q", got)
		}
	})
}
