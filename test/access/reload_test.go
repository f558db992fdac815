package access

import (
	"fmt"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// More clients than backends, some of which only insert. An upsert's literals are part of a flush's prepared statement.
func TestServerReloadReachesEveryClientAndItsInserts(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		s.exec(t, `CREATE TABLE marks (k int PRIMARY KEY, at timestamptz, note text); GRANT ALL ON marks TO app;
			INSERT INTO marks SELECT generate_series(0, 99)`)
		lax, length := "off", "3"
		if s.Install.Major >= 19 { // which has only standard strings
			lax, length = "on", "4"
		}
		reload := func(zone, style, strings string) {
			s.admin.Exec(t, "ALTER SYSTEM SET TimeZone = '"+zone+"'", "ALTER SYSTEM SET DateStyle = '"+style+"'",
				"ALTER SYSTEM SET standard_conforming_strings = "+strings, "SELECT pg_reload_conf()")
		}
		told := func(c *harness.Client) string {
			return fmt.Sprint(c.Params["TimeZone"], " ", c.Params["DateStyle"], " ", c.Params["standard_conforming_strings"])
		}
		// upsert checks that the row was read by the values that its answer reports. Without RETURNING it may also
		// have come just before the reload, and have been read by those that its client knew.
		upsert := func(k int, c *harness.Client, returning string) {
			knew := told(c)
			replies := c.Query(fmt.Sprintf(`INSERT INTO marks (k) VALUES (%d) ON CONFLICT (k) DO UPDATE SET at = '01/02/2020 00:00', note = 'a\\b'%s`, k, returning))
			expect(t, "the upsert's error", replies.Code(), "")
			want := map[string]string{"UTC ISO, MDY on": "2020-01-02 00:00|4", "Asia/Tokyo ISO, DMY " + lax: "2020-01-31 15:00|" + length}
			stored := fmt.Sprintf("SELECT to_char(at AT TIME ZONE 'UTC', 'YYYY-MM-DD HH24:MI'), length(note) FROM marks WHERE k = %d", k)
			if got := s.admin.Value(t, stored); got != want[knew] || returning != "" {
				expect(t, "stored for a client that was told "+told(c), got, want[told(c)])
			}
		}

		reload("UTC", "ISO, MDY", "on")
		proxy := harness.StartProxy(t, s.URL, "--max-backends", "6")
		clients := dialMany(t, s.app.Via(proxy.Addr), 8)
		for k, c := range clients {
			upsert(k, c, "")
			upsert(k, c, " RETURNING k")
			c.MustQuery(t, "SELECT count(*) FROM marks")
		}
		for _, next := range [][4]string{
			{"Asia/Tokyo", "ISO, DMY", lax, ""}, {"UTC", "ISO, MDY", "on", ""},
			{"Asia/Tokyo", "ISO, DMY", lax, " RETURNING k"}, {"UTC", "ISO, MDY", "on", " RETURNING k"},
		} {
			reload(next[0], next[1], next[2])
			want := next[0] + " " + next[1] + " " + next[2]
			harness.Eventually(t, "the server to reload", func() bool { return told(s.app.Dial(t)) == want })
			for k, c := range clients {
				harness.Eventually(t, "the client to be told", func() bool {
					if k%2 == 1 {
						c.MustQuery(t, "SELECT count(*) FROM marks")
					}
					upsert(k, c, next[3])
					return told(c) == want || t.Failed()
				})
				upsert(k, c, next[3])
			}
			expect(t, "a new login", told(s.app.Via(proxy.Addr).Dial(t)), want)
		}
		expect(t, "some were merged", proxy.Metrics(t).Inserts("merged") > 0, true)
	})
}
