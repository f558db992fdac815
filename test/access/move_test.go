package access

import (
	"strings"
	"testing"

	"pgcarpool/internal/testkit/localpg"
	"pgcarpool/test/harness"
)

func TestMoveToAnotherClusterEndsIdleClients(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		next := newSite(t, localpg.Options{Install: s.Install, HBA: passwordRules})
		link, upstream := startRelay(t, s)
		proxy := harness.StartProxy(t, upstream)
		idle := s.app.Via(proxy.Addr).Dial(t)
		link.SetTarget(next.Addr)
		link.CutAll()
		if got := idle.Next(); !strings.Contains(got, "57P01") {
			t.Fatalf("an idle client got %s", got)
		}
		proxy.AwaitReady(t)
		expect(t, "a new client", value(next.app.Via(proxy.Addr).Dial(t), insert), "app")
	})
}
