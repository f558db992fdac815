//go:build drivers

package drivers

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// The log has no sequence, since some drivers take lastval() for the row's ID.
const triggers = `
CREATE FUNCTION label(kind text) RETURNS text LANGUAGE sql AS 'SELECT upper(kind)';
ALTER TABLE history ADD CHECK (label(kind) <> 'NONE');
CREATE TABLE log (row_id bigint); CREATE TABLE totals (k int PRIMARY KEY, n int); INSERT INTO totals VALUES (1, 0);
CREATE FUNCTION follow() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = public AS $$BEGIN
	INSERT INTO log (row_id) VALUES (NEW.id); UPDATE totals SET n = n + 1 WHERE k = 1; PERFORM pg_notify('history', NEW.id::text); RETURN NULL; END$$;
CREATE TRIGGER follow AFTER INSERT ON history FOR EACH ROW EXECUTE FUNCTION follow()`

// TestInsertsWithTriggers has each set-up insert into a table whose functions compute, log, count and notify.
func TestInsertsWithTriggers(t *testing.T) { insertWithTriggers(t, triggers) }

// TestInsertsIntoANamedTable does the same with a log that reads now().
func TestInsertsIntoANamedTable(t *testing.T) {
	insertWithTriggers(t, triggers+"; ALTER TABLE log ADD at timestamptz DEFAULT now()", "--share-transaction=history")
}

func insertWithTriggers(t *testing.T, triggers string, flags ...string) {
	flags = append(flags, harness.OutwaitLocks...)
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := startServer(t, install)
		eachSetup(t, autocommitSetups, func(t *testing.T, s setup, sslmode string) {
			site := startSiteWith(t, pg, sslmode, flags, triggers)
			site.network.SetDelay(time.Millisecond)
			clients := []*client{startClient(t, s, site.proxied), startClient(t, s, site.proxied), startClient(t, s, site.proxied)}
			site.warmUp(t, clients...)
			site.requireSharedCommit(t, clients)
			site.audit(t)
			const logged = "SELECT n = (SELECT count(*) FROM history) AND ARRAY(SELECT id FROM history ORDER BY 1) = ARRAY(SELECT row_id FROM log ORDER BY 1) FROM totals"
			if !query(t, site.history, pgx.RowTo[bool], logged)[0] {
				t.Error("the log or the counter does not match the table")
			}
		})
	})
}
