package merging

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestNewNumbersMergeOnlyWhereTheServerReadsThem(t *testing.T) {
	eachStage(t, []string{"CREATE TABLE t (v int)"}, func(t *testing.T, s *stage) {
		code, merged := "", 5
		if s.admin("SELECT current_setting('server_version_num')::int < 160000")[0] == "t" {
			code, merged = "42601", 1
		}
		expect(t, s.send(s.proxied(), harness.Query("INSERT INTO t VALUES (1)")), "")
		for _, number := range []string{"0xff", "0o7", "0b1", "1_000"} {
			expect(t, s.send(s.proxied(), harness.Query("INSERT INTO t VALUES ("+number+")")), code)
		}
		s.expectOnlyMerged(merged)
	})
}

func TestReloadThatForbidsEscapedQuotesStopsTheirMerging(t *testing.T) {
	for name, flags := range map[string][]string{"own shape": nil, "mixed": {"--max-insert-forms", "2"}} {
		t.Run(name, func(t *testing.T) {
			harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
				s := newStage(t, harness.StartPostgres(t, localpg.Options{Install: install}), []string{"CREATE TABLE t (v text)"}, flags...)
				insert := func(literal, code string) {
					t.Helper()
					expect(t, s.send(s.proxied(), harness.Query("INSERT INTO t VALUES ("+literal+")")), code)
				}
				insert(`E'a\'b'`, "")
				s.admin("ALTER SYSTEM SET backslash_quote = off")
				s.admin("SELECT pg_reload_conf()")
				// The server has signalled all of its backends before it starts another with the new value.
				harness.Eventually(t, "the reload", func() bool {
					return s.direct.Dial(t).MustQuery(t, "SHOW backslash_quote")[0] == "off"
				})
				insert(`E'a\'b'`, "22P06")
				insert(`'a''b'`, "")
				s.expectOnlyMerged(2) // the first and the last
			})
		})
	}
}
