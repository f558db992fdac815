package merging

import (
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// copyStage is a stage for batches large enough to go by COPY. They gather
// behind the console's PAUSE, since a batch that has met a lock is not copied.
type copyStage struct {
	*stage
	operator *harness.Client
	logPath  string
}

func newCopyStage(t *testing.T, pg *harness.Postgres, schema []string) *copyStage {
	const logWrites = `DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET log_statement = mod', current_database()); END $$`
	patient := []string{"--park-timeout", "10m", "--backend-wait", "10m"} // the first row waits until the test has sent the last
	s := newStage(t, pg, append([]string{logWrites}, schema...), slices.Concat(fewBackends, patient)...)
	return &copyStage{stage: s, operator: s.console().Dial(t), logPath: pg.LogPath()}
}

// copies counts the flushes by COPY that the server has seen in this database, with those that failed to lock their table.
func (s *copyStage) copies() int {
	log, err := os.ReadFile(s.logPath)
	harness.Must(s.t, err)
	tried := regexp.MustCompile(`(?m)` + s.direct.Database + ` (LOG:  execute \w+: COPY |STATEMENT:  INSERT .* WHERE false$)`)
	return len(tried.FindAllIndex(log, -1))
}

// The server itself watches for the waiter, to commit before that gives up on the lock.
const commitOnceAwaited = `DO $$ BEGIN
	WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND pg_backend_pid() = ANY (pg_blocking_pids(pid))) LOOP
		PERFORM pg_sleep(0.001);
	END LOOP; END $$; COMMIT`

// bulk sends the inserts as one batch, whose flush waits for change if there is
// one, and checks the outcome. It reports whether a COPY was tried.
func (s *copyStage) bulk(inserts []insert, change string) (*round, bool) {
	s.t.Helper()
	before := s.copies()
	r := s.connect(s.proxied(), inserts)
	s.play(r, func(r *round) {
		s.operator.MustQuery(s.t, "PAUSE")
		s.sendHeld(r, func() {
			if change != "" {
				s.tables.lock(s.t)
				s.admin(change)
				harness.Must(s.t, s.tables.admin.Send(harness.Query(commitOnceAwaited)))
				defer expect(s.t, s.tables.admin, "")
			}
			s.operator.MustQuery(s.t, "RESUME")
		})
	})
	s.check("in bulk", r, false, func(i int) harness.Transcript { return s.alone(inserts[i]) })
	return r, s.copies() > before
}

// TestCopy sends each case twice, since bad rows in the first batch put guards
// on the second. A case's first row plans its statement. "copies" and "inserts"
// say whether its first batch must be tried as a COPY or must not.
func TestCopy(t *testing.T) {
	t.Parallel()
	eachCase(t, "copy", func(t *testing.T, pg *harness.Postgres, c testCase) {
		s := newCopyStage(t, pg, c.schema)
		s.compare(c.inserts[:1], false)
		r, copied := s.bulk(c.inserts, "")
		if c.change != "" { // the same batch then waits for it. Its check finds it ahead of the COPY
			r, _ = s.bulk(c.inserts, c.change)
		}
		c.checkCodes(t, r)
		if copied != (c.how == "copies") {
			t.Errorf("want %q, but COPY was tried: %v (%s)", c.how, copied, r.summary())
		}
		if copied && len(c.codes) == 0 && c.change == "" && r.counted.Flushes("rolled_back") > 0 {
			t.Errorf("a COPY of good rows failed: %s", r.summary())
		}
		s.bulk(c.inserts, "")
	})
}

// TestGeneratedCopy fills made-up tables without keys, so that the order of so many rows cannot matter.
func TestGeneratedCopy(t *testing.T) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		var batches, copied, committed atomic.Int64
		t.Cleanup(func() {
			t.Logf("%d batches, %d tried as COPY, %d stored by it", batches.Load(), copied.Load(), committed.Load())
			if batches.Load() >= 30 && committed.Load() == 0 {
				t.Error("no batch was stored by COPY")
			}
		})
		for seed := *firstSeed; seed <= *firstSeed+*schemas/5; seed++ {
			t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
				t.Parallel()
				g := &generator{Rand: rand.New(rand.NewPCG(seed, 1)), keyless: true}
				schema := g.schema()
				t.Log(strings.Join(schema, ";\n"))
				s := newCopyStage(t, pg, append([]string{paletteSchema}, schema...))
				all := g.bulkInserts(s.stage)
				// Mostly bad rows first, for the guards; then those that succeeded, for a COPY that commits.
				inserts := all
				for i := range 3 {
					s.compare(all[:2], false)
					r, tried := s.bulk(inserts, "")
					batches.Add(1)
					if tried {
						copied.Add(1)
						if r.counted.Flushes("rolled_back") == 0 {
							committed.Add(1)
						}
					}
					if good := r.goodInserts(); i == 1 && len(good) > 0 {
						inserts = slices.Repeat(good, len(all))[:len(all)]
					}
				}
			})
		}
	})
}

func (r *round) goodInserts() (good []insert) {
	for i, replies := range r.replies {
		if !replies.Failed() {
			good = append(good, r.inserts[i])
		}
	}
	return good
}

// bareType drops what would make the server round or cut a value while it encodes it.
var bareType = strings.NewReplacer("(3,1)", "", "varchar(3)", "text", "char(3)", "text", "code", "text", "(0)", "", " day", "",
	"bit(2)", "varbit", "(2)[]", "[]", "positive", "int")

// bulkInserts returns rows of one statement, with values in the binary format.
func (g *generator) bulkInserts(s *stage) []insert {
	conn := s.direct.Pgx(s.t).PgConn()
	var names, params []string
	var values [][]any
	for i, c := range g.columns {
		if i > 0 && g.chance(15) {
			continue
		}
		encoded := []any{nil}
		for _, text := range slices.Concat(c.good, c.good, c.good, c.bad) {
			result := conn.ExecParams(s.t.Context(), "SELECT $1::"+bareType.Replace(c.sql), [][]byte{[]byte(text)}, nil, nil, []int16{1}).Read()
			if result.Err == nil {
				encoded = append(encoded, result.Rows[0][0])
			}
		}
		names, params, values = append(names, c.name), append(params, fmt.Sprint("$", len(params)+1)), append(values, encoded)
	}
	st := statement{role: g.role, via: pick(g, []string{"P B Dp E S", "P B1 E S"})}
	st.sql = fmt.Sprintf("INSERT INTO t (%s) VALUES (%s)", strings.Join(names, ", "), strings.Join(params, ", "))
	whole := st
	whole.sql += " RETURNING " + strings.Join(names, ", ")
	if g.hasID && g.chance(50) {
		st.sql += " RETURNING id"
	}
	inserts := make([]insert, 160)
	for i := range inserts {
		args := make([]any, len(values))
		for j := range args {
			args[j] = pick(g, values[j])
		}
		if inserts[i] = st.with(args...); i%3 == 1 {
			inserts[i] = whole.with(args...)
		}
	}
	return inserts
}
