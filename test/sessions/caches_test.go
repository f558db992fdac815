package sessions

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Each tenant of a crowd has a schema of its own, and every value names its tenant. So whatever a bounded cache confuses differs from
// a direct connection's answer. Half of them name their schema, and share a lane. The others send equal texts, on their own search paths.
func TestCrowdOverflowsEachCache(t *testing.T) {
	t.Parallel()
	const tenants, rounds = 8, 100
	const tenantSchema = `CREATE SCHEMA @; CREATE TABLE @.account (id int PRIMARY KEY, v text, owner text DEFAULT '@');
INSERT INTO @.account SELECT g, '@ ' || g FROM generate_series(1, 5) g; CREATE TABLE @.event (v text, owner text DEFAULT '@');
CREATE FUNCTION @.secret(n int) RETURNS text STABLE LANGUAGE plpgsql AS $$BEGIN RETURN (SELECT v FROM @.account WHERE id = n); END$$;
CREATE FUNCTION @.note(what text) RETURNS text LANGUAGE plpgsql AS $$BEGIN INSERT INTO @.event VALUES (what); RETURN '@'; END$$;
GRANT USAGE ON SCHEMA @ TO app; GRANT ALL ON ALL TABLES IN SCHEMA @ TO app;`
	const prepare = "P read SELECT v, owner FROM ~account WHERE id = $1 | P loose SELECT upper(v) FROM ~account WHERE id = abs($1::int) | " +
		"P insert INSERT INTO ~event VALUES ($1) RETURNING v, owner | P update UPDATE ~account SET v = $1 WHERE id = $2 RETURNING owner | S"
	shapes := []string{ // ~ leads a name, # is a key, and % a new value
		"Q SELECT v FROM ~account WHERE id = #", "Q SELECT '%', owner FROM ~account WHERE id = #", "P - SELECT owner FROM ~account WHERE id = $1 | B - # | Dp | E | S",
		"B read # | E | S", "B loose # | E | S", "B read # | E | B loose # | E | B read 1 | E | S", "P - SELECT ~secret($1) | B - # | E | S",
		"P - SELECT * FROM ~account WHERE id = $1 | Ds | S | B - # | E | S", "Q INSERT INTO ~event VALUES ('%') RETURNING *", "B insert % | E | S",
		"P - INSERT INTO ~event (v) VALUES (lower($1)) | B - % | E | S", "B update % # | E | S", "P - SELECT ~note($1) | B - % | E | S",
		"Q BEGIN | B read # | E | S | B update % # | E | S | B loose # | E | S | Q COMMIT", "Q BEGIN | B insert % | E | S | Q SELECT ~secret(#) | Q ROLLBACK",
		"Q SELECT owner, md5(string_agg(v, ' ' ORDER BY v)) FROM ~event GROUP BY 1",
	}
	var schema strings.Builder
	for i := range tenants {
		schema.WriteString(strings.ReplaceAll(tenantSchema, "@", fmt.Sprint("tenant", i)))
	}
	for _, kept := range []int{1, 3} { // with more than one, a statement outlasts an eviction
		t.Run(strconv.Itoa(kept), func(t *testing.T) {
			t.Parallel()
			harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
				s := stageWith(t, pg, schema.String(), append([]string{
					allRide, fmt.Sprint("--max-backend-statements=", kept), "--max-insert-forms=2", "--max-labelled-logins=1", "--max-client-statements=4",
				}, fewBackends...)...)
				var all sync.WaitGroup
				for i := range tenants {
					tenant, draw := fmt.Sprint("tenant", i), rand.New(rand.NewPCG(uint64(kept), uint64(i)))
					lead, login := tenant+".", asIs
					if i%2 == 1 {
						lead, login = "", func(db harness.Target) harness.Target { return db.With("search_path", tenant) }
					}
					p := s.connect(t, login)
					both := func(shape string, round int) {
						messages := strings.NewReplacer("~", lead, "#", strconv.Itoa(1+draw.IntN(5)), "%", fmt.Sprint(tenant, "_", round)).Replace(shape)
						step := parseMessages(t, messages)
						s.same(t, messages, p.direct.Do(step), p.proxied.Do(step))
					}
					all.Go(func() {
						both(prepare, 0)
						for round := 0; round < rounds && !t.Failed(); round++ {
							both(shapes[draw.IntN(len(shapes))], round)
						}
						both("Q TABLE ~event ORDER BY v | Q TABLE ~account ORDER BY id", 0)
					})
				}
				if all.Wait(); s.reads(t, "merged") == 0 {
					t.Error("no read was merged")
				}
			})
		})
	}
}
