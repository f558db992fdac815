package merging

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Each batch goes twice: its bad rows fail the first in the encoding itself, and meet guards in the second.
func TestBadRowsOfEachKindInEachEncoding(t *testing.T) {
	const schema = `CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1); CREATE DOMAIN positive AS int CHECK (VALUE > 0);
		CREATE TABLE t (id bigserial, k int PRIMARY KEY, p int NOT NULL REFERENCES parent, late int REFERENCES parent DEFERRABLE INITIALLY DEFERRED,
			n int CHECK (100 / n > 0), d positive, s varchar(3), j jsonb, long text, at timestamptz DEFAULT now()) PARTITION BY RANGE (k);
		CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (1000); CREATE INDEX ON t (long); INSERT INTO t (k, p) VALUES (0, 1)`
	type badValue struct {
		param int
		value any
		code  string
	}
	kinds := map[string]badValue{
		"a duplicate": {0, int4(0), "23505"}, "no partition": {0, int4(1000), "23514"}, "NOT NULL": {1, nil, "23502"},
		"no parent": {1, int4(2), "23503"}, "no parent at commit": {2, int4(2), "23503"}, "a CHECK": {3, int4(-1), "23514"},
		"an error in a CHECK": {3, int4(0), "22012"}, "a domain": {4, int4(0), "23514"}, "a short integer": {4, []byte{1}, "08P01"},
		"a long string": {5, "long", "22001"}, "bad UTF-8": {5, "\xff", "22021"}, "bad JSON": {6, "{", "22P02"},
		"too long for an index": {7, incompressible(5000), "54000"},
	}
	eachNamed(t, map[string]string{"copy": "id, at", "arrays": "id, at, -k", "own": "id, at, to_tsvector('simple', s)"}, func(t *testing.T, returning string) {
		encoding := `encoding="` + t.Name()[len("TestBadRowsOfEachKindInEachEncoding/"):] + `"`
		st := statement{sql: "INSERT INTO t (k, p, late, n, d, s, j, long) VALUES ($1, $2, $3, $4, $5, $6, $7, $8) RETURNING " + returning, then: []string{"SELECT lastval() > 0"}}
		batch := func(bad *badValue) (inserts []insert) {
			for k := 1; k <= 36; k++ {
				args := []any{int4(k), int4(1), int4(1), int4(1), int4(1), "ok", "{}", "short"}
				if bad != nil && k%16 == 5 {
					args[bad.param] = bad.value
				}
				inserts = append(inserts, st.with(args...))
			}
			return inserts
		}
		eachNamed(t, kinds, func(t *testing.T, bad badValue) {
			eachStage(t, []string{schema}, func(t *testing.T, s *stage) {
				send := func(inserts []insert) *round {
					r := s.connect(s.proxied(), inserts)
					s.play(r, s.abreast)
					s.check("abreast", r, true, func(i int) harness.Transcript { return s.alone(inserts[i]) })
					return r
				}
				s.compare(batch(nil)[:1], false)
				harness.Eventually(t, "good rows to go with "+encoding, func() bool {
					return send(batch(nil)).counted.Sum("pgcarpool_flushed_rows_total", encoding) > 0
				})
				for range 2 {
					r := send(batch(&bad))
					if r.stores() != 34 || r.replies[4].Code() != bad.code {
						t.Errorf("want 34 rows stored and two with %s, got %v and %s", bad.code, r.codes(), r.summary())
					}
					s.expectMerged(r.counted, 34)
				}
			}, fewBackends...)
		})
	})
}
