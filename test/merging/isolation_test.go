package merging

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// TestBadRowsAreIsolatedCheaply sends a batch in which every tenth row is bad in
// one way, and counts the flushes that it takes. Halving would take over thirty.
func TestBadRowsAreIsolatedCheaply(t *testing.T) {
	t.Parallel()
	schema := []string{`CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1);
		CREATE DOMAIN positive AS int CHECK (VALUE > 0); CREATE TYPE mood AS ENUM ('ok');
		CREATE TABLE t (k int PRIMARY KEY, p int NOT NULL REFERENCES parent, n numeric(3,1) CHECK (n > 0), d positive,
			s varchar(3), j jsonb, at timestamptz, m mood, tags int[]) PARTITION BY RANGE (k);
		CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (1000); INSERT INTO t (k, p) VALUES (0, 1)`}
	const (
		insert    = "INSERT INTO t VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9) RETURNING k"
		rows, bad = 60, 6
	)
	for _, kind := range []struct {
		name   string
		column int
		value  any
		code   string
	}{
		{"a duplicate of a stored row", 0, 0, "23505"},
		{"a duplicate of a batch mate", 0, 1, "23505"},
		{"no partition", 0, 1000, "23514"},
		{"NOT NULL", 1, nil, "23502"},
		{"a foreign key", 1, 2, "23503"},
		{"an unparsable integer", 1, "x", "22P02"},
		{"a CHECK", 2, -1, "23514"},
		{"a number too large", 2, 100, "22003"},
		{"a domain's CHECK", 3, 0, "23514"},
		{"a string too long", 4, "long", "22001"},
		{"bad UTF-8", 4, "\xff", "22021"},
		{"unparsable JSON", 5, "{", "22P02"},
		{"an impossible date", 6, "2020-02-30", "22008"},
		{"an unknown label", 7, "sad", "22P02"},
		{"an unparsable array", 8, "{x}", "22P02"},
	} {
		t.Run(kind.name, func(t *testing.T) {
			eachStage(t, schema, func(t *testing.T, s *stage) {
				row := func(k int) []any { return []any{k, 1, 1, 1, "ok", "{}", "2020-01-01", "ok", "{1}"} }
				expect(t, s.send(s.proxied(), harness.Extended(insert, row(999)...)), "")
				clients, resume := s.crowd(s.proxied(), rows).clients, s.paused()
				for k := 1; k <= rows; k++ {
					args := row(k)
					if k%(rows/bad) == 5 {
						args[kind.column] = kind.value
					}
					harness.Must(t, clients[k-1].Send(harness.Extended(insert, args...)))
				}
				harness.Eventually(t, "the rows to be parked or replayed", func() bool {
					m := s.metrics()
					return m.Parked()+m.Inserts("replayed") >= rows
				})
				before, refused := s.metrics(), 0
				resume()
				for _, client := range clients {
					if replies := client.Receive(); replies.Code() == kind.code {
						refused++
					} else if replies.Failed() {
						t.Fatal(replies)
					}
				}
				after := s.metrics()
				flushes, replayed := int(after.Since(before).Sum("pgcarpool_flushes_total")), after.Inserts("replayed")
				if refused != bad {
					t.Errorf("%d of %d bad rows were refused", refused, bad)
				} else if replayed > bad+1 || flushes > 2*bad+2 {
					s.t.Errorf("%d bad rows cost %d replays and %d flushes", bad, replayed, flushes)
				}
			}, fewBackends...)
		})
	}
}
