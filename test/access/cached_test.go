package access

import (
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestClientOfACachedLoginOutlastsAChangeOfPasswordButNoPurge(t *testing.T) {
	eachChecker(t, func(t *testing.T, s site) {
		proxy := harness.StartProxy(t, s.URL, "--login-cache", "1h")
		app := s.app.Via(proxy.Addr)
		expectLogin(t, "the first login", app, "ok")
		harness.Eventually(t, "its backend to go", func() bool { return len(s.admin.Rows(t, appBackends)) == 0 })
		c := app.Dial(t)
		s.exec(t, "ALTER ROLE app PASSWORD 'second'")
		expect(t, "after the change", value(c, insert), "app")

		c.MustQuery(t, ";")
		s.exec(t, killApp)
		expect(t, "it is cut off by the purge", c.Do(slices.Repeat(harness.Query(insert), 5)).Failed(), true)
		expect(t, "rows", s.admin.Value(t, "SELECT count(*) FROM t"), "1")
	})
}
