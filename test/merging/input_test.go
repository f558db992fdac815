package merging

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Without a guard, each bad row rolls at least one flush back.
func TestBadValuesOfAnyTypeSpareTheirBatches(t *testing.T) {
	type values struct{ good, bad, code string }
	for column, v := range map[string]values{
		"inet":                   {"10.0.0.1", "10.0.0.256", "22P02"},
		"point CHECK (v[0] > 0)": {"(1,2)", "(1,)", "22P02"},
		"interval":               {"1 week", "soon", "22007"},
		"bit(3)":                 {"101", "10", "22026"},
		"int4range":              {"[1,2)", "[2,1)", "22000"},
		"hstore":                 {"a=>b", "a=b", ""}, // its code depends on the version
	} {
		t.Run(column, func(t *testing.T) {
			eachStage(t, []string{"CREATE EXTENSION hstore; CREATE TABLE t (id bigserial, k int, v " + column + ")"}, func(t *testing.T, s *stage) {
				const rows, every, sql = 2000, 10, "INSERT INTO t (k, v) VALUES ($1, $2) RETURNING id"
				code := v.code
				if code == "" {
					code = map[bool]string{true: "42601", false: "XX000"}[s.count("SELECT current_setting('server_version_num')::int") >= 160000]
				}
				c := s.crowd(s.proxied(), 64)
				c.warm(func(n int) harness.Step { return harness.Extended(sql, n, v.good) })
				before := s.metrics()
				made := c.send(rows, func(n int) harness.Step {
					return harness.Extended(sql, n, map[bool]string{true: v.bad, false: v.good}[n%every == 0])
				})
				expectCodes(t, made, func(n int) string { return map[bool]string{true: code}[n%every == 0] })
				m := s.metrics().Since(before)
				failed := int(m.Sum("pgcarpool_flushes_total")) - m.Flushes("committed")
				if t.Logf("%d flushes rolled back", failed); failed >= rows/every*3/4 || m.Inserts("merged") < rows*8/10 {
					t.Errorf("%d rows merged", m.Inserts("merged"))
				}
			}, fewBackends...)
		})
	}
}
