package sessions

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// No catalog links these draws to their sequence.
func TestDrawThatNamesItsSequenceAtRunTimeIsOnlyItsClients(t *testing.T) {
	const sequence = `'"parent-no"'`
	for name, c := range map[string]struct{ setup, draw string }{
		"a default with a text": {"ALTER TABLE parent ALTER id SET DEFAULT nextval(" + sequence + "::text)", "INSERT INTO parent (note) SELECT 'x'"},
		"a default argument": {
			"CREATE FUNCTION draw(id bigint DEFAULT nextval(" + sequence + ")) RETURNS bigint LANGUAGE sql AS 'SELECT $1'", "SELECT draw() > 0",
		},
		"a name with a hyphen": {"", "INSERT INTO parent (id) SELECT nextval('parent-no')"},
		"dynamic SQL": {
			"ALTER TABLE parent ALTER id SET DEFAULT nextval(" + sequence + `); CREATE FUNCTION draw(what text) RETURNS void LANGUAGE plpgsql
			AS $$BEGIN EXECUTE format('WITH p AS (INSERT INTO %I DEFAULT VALUES RETURNING id) TABLE p', what); END$$`, "SELECT draw('parent')",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
				db := pg.NewDatabase(t, `CREATE SEQUENCE "parent-no"; CREATE TABLE parent (id bigint, note text); `+c.setup)
				proxied := db.Via(harness.StartProxy(t, pg.URL).Addr)
				drawer, other := proxied.Dial(t), proxied.Dial(t)
				drawer.MustQuery(t, "SELECT nextval("+sequence+")")
				for id := 2; id < 10; id++ {
					drawer.MustQuery(t, c.draw)
					for _, call := range []string{"SELECT currval(" + sequence + ")", "SELECT lastval()"} {
						expectEnding(t, other.Query(call), "55000", "I")
						expectValues(t, drawer, call, fmt.Sprint(id))
					}
				}
			})
		})
	}
}

// The server's lock table could not hold a lock on each sequence.
func TestUnnamedDrawIsFoundAmongThousandsOfSequences(t *testing.T) {
	t.Parallel()
	pg := harness.StartPostgres(t, localpg.Options{Settings: map[string]string{"max_connections": "30", "max_locks_per_transaction": "10", "fsync": "off"}})
	db := pg.Admin()
	for first := 0; first < 5000; first += 100 {
		var sql strings.Builder
		for n := range 100 {
			fmt.Fprintf(&sql, "CREATE SEQUENCE s%d;", first+n)
		}
		db.Exec(t, sql.String())
	}
	db.Exec(t, "CREATE TABLE last (id serial)")
	c := db.Via(harness.StartProxy(t, pg.URL).Addr).Dial(t)
	c.MustQuery(t, "SELECT nextval('last_id_seq')")
	for id := 2; id < 5; id++ {
		c.MustQuery(t, "SELECT nextval(pg_get_serial_sequence('last', 'id')), nextval('s0')")
		expectValues(t, c, "SELECT currval('last_id_seq')", fmt.Sprint(id))
	}
	// The session has no value of these yet. Behind the pause the server may have begun its counts anew.
	for n, pause := range map[int]float64{2500: 0, 900: 1.2} {
		c.MustQuery(t, fmt.Sprintf("SELECT nextval('s' || n), nextval('s0'), pg_sleep(%v) FROM abs(%d) n", pause, n))
		expectValues(t, c, fmt.Sprintf("SELECT currval('s%d')", n), "1")
	}
}
