package access

import (
	"sync/atomic"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// endless are limits that no test outwaits.
var endless = []string{"--connect-timeout", "1h", "--flush-silence", "1h", "--session-silence", "1h"}

func TestSilentPrimaryIsLeftWithoutWaitingOutAnyLimit(t *testing.T) {
	t.Parallel()
	for name, moves := range map[string]bool{"two hosts": false, "an address that moves": true} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, localpg.Options{HBA: passwordRules})
			standby := startStandby(t, s)
			link, upstream := startRelay(t, s)
			if !moves {
				upstream = hostsURL(link.Addr(), standby.Addr)
			}
			proxy := harness.StartProxy(t, upstream, endless...)
			idle, busy := s.app.Via(proxy.Addr).Dial(t), s.app.Via(proxy.Addr).Dial(t)
			busy.MustQuery(t, "BEGIN; "+insert)

			harness.Must(t, link.SetLoss(1))
			harness.Must(t, busy.Send(harness.Query("COMMIT")))
			awaitStandby(t, s)
			harness.Must(t, standby.Promote(t.Context()))
			if moves {
				link.SetTarget(standby.Addr)
				harness.Must(t, link.AdmitNewLinks())
			}
			expect(t, "a commit sent into the silence", busy.Receive().Code(), "08007")
			expect(t, "the host in use", value(idle, where), standby.Addr)
		})
	}
}

func TestMovedAddressIsTriedThoughTheCheckWasAcknowledged(t *testing.T) {
	s := oneSite(t)
	standby := startStandby(t, s)
	link, upstream := startRelay(t, s)
	proxy := harness.StartProxy(t, upstream, endless...)
	harness.AwaitCheck(t, s.admin)
	rule, hit := faultlink.Once(func(m faultlink.Message) bool { return m.Is(faultlink.ToClient, 'D') }, faultlink.Action{Then: faultlink.Freeze})
	link.SetRule(rule)
	harness.Must(t, (<-hit).Blackhole())
	harness.Must(t, link.SetLoss(1))
	awaitStandby(t, s)
	harness.Must(t, standby.Promote(t.Context()))
	link.SetTarget(standby.Addr)
	harness.Must(t, link.AdmitNewLinks())
	proxy.AwaitLog(t, "timeline=2")
}

func TestHiccupLeadsToNoCopyThatWasPromotedEarlier(t *testing.T) {
	s := oneSite(t)
	copied := startStandby(t, s)
	harness.Must(t, copied.Promote(t.Context()))
	s.exec(t, insert)
	link, _ := startRelay(t, s)
	other, _ := startRelay(t, s)
	other.SetTarget(harness.FreeAddr(t))
	proxy := harness.StartProxyOn(t, link.Addr(), hostsURL(link.Addr(), other.Addr()), endless...)
	c := s.app.Via(proxy.Addr).Dial(t)
	var visits atomic.Int64
	other.SetRule(func(m faultlink.Message) faultlink.Action {
		if m.Is(faultlink.ToServer, 'X') {
			visits.Add(1)
		}
		return faultlink.Action{}
	})
	other.SetTarget(copied.Addr)

	thaw := freeze(link)
	defer thaw()
	harness.Eventually(t, "the node to see the copy", func() bool { return visits.Load() > 2 || generation(t, proxy) > 1 })
	thaw()
	expect(t, "generation", generation(t, proxy), 1)
	proxy.Use(t, link.Addr())
	expect(t, "the host in use", value(c, where), s.Addr)
}
