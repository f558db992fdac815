package access

import (
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// A later default hides the server's value from new backends. A client from before it must never go on with a value that a reload has replaced.
func TestClientFromBeforeADefaultMissesNoReload(t *testing.T) {
	const show = "SELECT current_setting('TimeZone')"
	for name, play := range map[string]struct {
		whose, zone              string
		reloadFirst, pins, stays bool
	}{
		"role":                   {whose: "ROLE app", zone: "Asia/Tokyo"},
		"pinned":                 {whose: "ROLE app", zone: "Asia/Tokyo", pins: true},
		"reload first":           {whose: "ROLE app", zone: "Asia/Tokyo", reloadFirst: true},
		"hidden from the node":   {whose: "ROLE ALL", zone: "Asia/Tokyo"},
		"reload changes nothing": {whose: "ROLE app", zone: "UTC", stays: true},
	} {
		t.Run(name, func(t *testing.T) {
			eachSite(t, func(t *testing.T, s site) {
				witness, loads := s.admin.Dial(t), "SELECT pg_conf_load_time()"
				reload := func(zone string) {
					before := value(witness, loads)
					s.admin.Exec(t, "ALTER SYSTEM SET TimeZone = '"+zone+"'", "SELECT pg_reload_conf()")
					harness.Eventually(t, "the reload", func() bool { return value(witness, loads) != before })
				}
				reload("UTC")
				proxy := harness.StartProxy(t, s.URL)
				c := s.app.Via(proxy.Addr).Dial(t)
				if play.reloadFirst {
					reload(play.zone)
					harness.Eventually(t, "the client to follow", func() bool { return value(c, show) == play.zone })
				}
				s.exec(t, "ALTER "+play.whose+" SET TimeZone = 'America/Lima'")
				s.exec(t, killApp+" OR application_name LIKE 'pgcarpool%'")
				if !play.reloadFirst {
					harness.Eventually(t, "a new backend", func() bool { return value(c, show) == "UTC" })
					if play.pins {
						c.MustQuery(t, "SELECT pg_advisory_lock(1)")
					}
					reload(play.zone)
				}
				var got string
				harness.Eventually(t, "the new zone or an end", func() bool {
					s.admin.Via(proxy.Addr).Dial(t).Close() // a login looks for reloads
					got = value(c, show)
					return got == play.zone || strings.Contains(got, "cannot follow")
				})
				expect(t, "it stays, with "+got, got == play.zone, play.stays)
			})
		})
	}
}
