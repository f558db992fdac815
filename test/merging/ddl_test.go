package merging

import (
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// TestDDL changes the schema behind the back of a proxy that has merged the
// case's statement, and of clients that have prepared it. The change commits
// just before the inserts are sent, or while their flush waits for its lock.
// The case's want describes the inserts after the change.
func TestDDL(t *testing.T) {
	t.Parallel()
	eachCase(t, "ddl", func(t *testing.T, pg *harness.Postgres, c testCase) {
		for _, isolation := range []string{"read committed", "repeatable read"} {
			inserts := slices.Clone(c.inserts)
			for i := range inserts {
				set := harness.Query("SET default_transaction_isolation = '" + isolation + "'")
				inserts[i].before = append([]harness.Step{set}, inserts[i].before...)
			}
			for when, during := range map[string]bool{"before the flush": false, "during the flush": true} {
				t.Run(when+" at "+isolation, func(t *testing.T) {
					t.Parallel()
					c.play(t, pg, func(s *stage) {
						flushes.check(s, s.compare(inserts, false), false)
						r := s.meetChange(inserts, c.change, during)
						c.checkCodes(t, r)
						c.how.check(s, r, false)
					})
				})
			}
		}
	})
}

func (s *stage) meetChange(inserts []insert, change string, during bool) *round {
	s.t.Helper()
	r, direct := s.connect(s.proxied(), inserts), s.connect(s.direct, inserts)
	send := s.abreast
	if during {
		s.tables.lock(s.t)
		send = s.abreastIntoLock
	}
	s.admin(change)
	s.tables.save(s.t)
	s.play(r, send)
	s.check("across DDL", r, false, func(i int) harness.Transcript {
		return slices.Concat(direct.replies[i], direct.clients[i].Do(inserts[i].step))
	})
	return r
}

// TestDDL puts its tables back after each round, which has the server parse the node's statements again. Here nothing does.
func TestRenamedIndexIsNoticed(t *testing.T) {
	schema := []string{`CREATE TABLE t (a int CONSTRAINT used UNIQUE, b int CONSTRAINT spare UNIQUE, v int) WITH (autovacuum_enabled = off)`}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		const upsert = "INSERT INTO t VALUES ($1, $2) ON CONFLICT ON CONSTRAINT used DO UPDATE SET v = 1 RETURNING a"
		c := s.crowd(s.proxied(), 1)
		for range 10 {
			c.warm(func(n int) harness.Step { return harness.Extended(upsert, n, n) })
		}
		s.admin("ALTER INDEX used RENAME TO retired; ALTER INDEX spare RENAME TO used")
		if got := c.clients[0].Do(harness.Extended(upsert, 1, 2)); !slices.Equal(got.Rows(), []string{"2"}) {
			t.Errorf("want the row whose b is 2, got:\n%v", got)
		}
	})
}
