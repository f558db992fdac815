package ledger

import (
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// While clients log in, look-ups and trials want places. On a small node each would evict a backend that is opened again at once,
// and a hundred such nodes would keep an overloaded server so. See journal/new-backends.md.
const (
	// ManyNodes is the number from which their logins add up.
	ManyNodes = 6

	smallNode     = 6 // backends
	trialsGoOnFor = 15 * time.Second
)

func (l *Ledger) isCramped() bool { return l.budget.size <= smallNode && l.limits.Nodes >= ManyNodes }

// leavesPlaceToTrials reports whether a queue should make do with a backend that will soon be back, as another would take the last place.
func (l *Ledger) leavesPlaceToTrials(r *Request, k kin, now time.Time) bool {
	if !l.isCramped() || now.Sub(l.tried) >= trialsGoOnFor || k.young == 0 || now.Sub(r.arrived) >= trialsGoOnFor/3 {
		return false
	}
	return l.count(func(s *Slot) bool { return s.kind != backend.Internal || s.keeper }) >= l.budget.size-1
}

// awaitsOwn reports whether a look-up should wait for the backend that the node's own login has.
func (l *Ledger) awaitsOwn(r *Request, k kin, now time.Time) bool {
	return l.isCramped() && r.queue.kind == backend.Own && !r.Fresh && k.young > 0 && now.Sub(r.arrived) < lenderPatience
}

// keepsOwn reports whether a look-up should wait for another victim than the last backend of that login, which each client's login needs.
func (l *Ledger) keepsOwn(r *Request) bool {
	return l.isCramped() && r.queue.kind != backend.Own && l.now.Sub(r.arrived) < 2*lenderPatience
}
