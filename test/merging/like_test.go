package merging

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

const likeTenant = `CREATE SCHEMA @; CREATE TABLE @.orders (id serial PRIMARY KEY, gone int, n int, note text DEFAULT 'usual', CONSTRAINT once UNIQUE (n));
ALTER SEQUENCE @.orders_id_seq RESTART 7#000; GRANT USAGE ON SCHEMA @ TO like_app; GRANT ALL ON @.orders, @.orders_id_seq TO like_app;`

// Each makes one tenant's table differ a little from the others'.
var likeChanges = []string{
	"ALTER TABLE @.orders ALTER note SET DEFAULT 'other'",
	"ALTER TABLE @.orders ALTER note SET DEFAULT '@'",
	"ALTER TABLE @.orders ALTER note SET NOT NULL, ALTER note DROP DEFAULT",
	"ALTER TABLE @.orders ALTER note TYPE varchar(5)",
	"ALTER TABLE @.orders ALTER note TYPE text COLLATE \"C\"",
	"ALTER TABLE @.orders ALTER n TYPE int8",
	"ALTER TABLE @.orders ALTER n TYPE text",
	"ALTER TABLE @.orders DROP gone",
	"ALTER TABLE @.orders DROP note",
	"ALTER TABLE @.orders DROP note, ADD note text DEFAULT 'usual'",
	"ALTER TABLE @.orders DROP n, ADD n int GENERATED ALWAYS AS IDENTITY",
	"ALTER TABLE @.orders ADD extra int DEFAULT 3",
	"ALTER TABLE @.orders ADD CHECK (n < 0)",
	"ALTER TABLE @.orders RENAME CONSTRAINT once TO twice",
	"ALTER TABLE @.orders DROP CONSTRAINT once",
	"ALTER SEQUENCE @.orders_id_seq INCREMENT -1 RESTART 799999",
	"REVOKE INSERT ON @.orders FROM like_app",
	"REVOKE SELECT ON @.orders FROM like_app",
	"REVOKE INSERT ON @.orders FROM like_app; GRANT INSERT (note) ON @.orders TO like_app",
	"REVOKE ALL ON @.orders_id_seq FROM like_app",
	"ALTER TABLE @.orders ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON @.orders USING (n < 0)",
	"ALTER TABLE @.orders ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON @.orders USING (EXISTS (TABLE @.orders))",
	"CREATE TRIGGER t BEFORE INSERT ON @.orders FOR EACH ROW EXECUTE FUNCTION public.sign()",
	"CREATE RULE r AS ON INSERT TO @.orders DO INSTEAD NOTHING",
	"CREATE DOMAIN @.note AS text CHECK (VALUE <> 'usual'); ALTER TABLE @.orders ALTER note TYPE @.note",
	"CREATE FUNCTION @.upper(text) RETURNS text RETURN 'own'; ALTER TABLE @.orders ALTER note SET DEFAULT @.upper('usual')",
	"ALTER TABLE @.orders RENAME TO renamed",
	"REVOKE USAGE ON SCHEMA @ FROM like_app", // which fails the reading of all that go with it
}

var likeID = regexp.MustCompile(`\b(7\d\d)\d{3}\b`)

// withoutGaps leaves of each ID only whose it is, since a flush that rolls back uses some up.
func withoutGaps(replies harness.Transcript) string {
	return likeID.ReplaceAllString(fmt.Sprint(replies), "$1")
}

// A crowd of tenants comes to a new node together, so their tables are read ahead, and like ones share what the server has parsed.
func TestSlightlyUnlikeTenantsGetWhatTheyWouldAlone(t *testing.T) {
	t.Parallel()
	const tenants = 64
	harness.EachUndisturbed(t, func(t *testing.T, pg *harness.Postgres) {
		pg.Admin().Exec(t, "DO $$BEGIN CREATE ROLE like_app LOGIN; EXCEPTION WHEN duplicate_object THEN END$$")
		setup := []string{"CREATE FUNCTION sign() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.note := TG_TABLE_SCHEMA; RETURN NEW; END'"}
		for n, change := range rand.New(rand.NewPCG(*firstSeed, 0)).Perm(tenants) {
			sql := likeTenant
			if change < len(likeChanges) {
				sql += likeChanges[change]
			}
			setup = append(setup, strings.NewReplacer("@", fmt.Sprintf("shop%02d", n), "#", fmt.Sprintf("%02d", n)).Replace(sql))
		}
		direct, twin := pg.NewTwins(t, strings.Join(setup, ";"))
		s := bareStage(t, twin, harness.OutwaitLocks...)
		s.watcher = twin.Dial(t)
		alone, r := direct.As("like_app", "").Dial(t), &round{}
		for n := range tenants {
			r.clients = append(r.clients, s.proxied().As("like_app", "").With("search_path", fmt.Sprintf("shop%02d", n)).Dial(t))
		}
		for value, sql := range []string{
			"INSERT INTO orders (n) VALUES ($1) RETURNING *",
			"INSERT INTO @.orders (n) VALUES ($1) RETURNING id, note, upper(note)",
			"INSERT INTO @.orders (n) VALUES ($1) ON CONFLICT ON CONSTRAINT once DO NOTHING RETURNING n",
			"INSERT INTO @.orders (n) VALUES ($1) RETURNING orders",
			"INSERT INTO @.orders (n) VALUES ($1) RETURNING shop00.orders.id",
			"UPDATE @.orders SET note = $1 WHERE n = '0' RETURNING note",
		} {
			r.inserts, r.replies = nil, make([]harness.Transcript, tenants)
			for n := range tenants {
				r.inserts = append(r.inserts, insert{step: harness.Extended(strings.ReplaceAll(sql, "@", fmt.Sprintf("shop%02d", n)), value)})
			}
			s.sendHeld(r, s.paused())
			for n, got := range r.replies {
				alone.MustQuery(t, fmt.Sprintf("SET search_path = shop%02d", n))
				if want := alone.Do(r.inserts[n].step); withoutGaps(got) != withoutGaps(want) {
					t.Errorf("%s\nafter\n%s\ngot\n%v\nand directly\n%v", sql, setup[1+n], got, want)
				}
			}
		}
		if merged := s.metrics().Inserts("merged"); merged < tenants {
			t.Errorf("only %d rows merged", merged)
		}
	})
}
