package pool

import "time"

// Where uses take turns, each turn costs the server a login. So a backend stays for longer, the more nodes there are.
const (
	turnPerNode = 20 * time.Millisecond
	longestTurn = 2 * time.Second
)

// hasHadTurn reports whether s may make way for other clients.
func (l *ledger) hasHadTurn(s *slot, now time.Time) bool {
	return !s.kind.ServesClients() || now.Sub(s.opened) >= min(time.Duration(l.nodes()-1)*turnPerNode, longestTurn)
}

// backlogTurn is long enough to repay a login, so that slow statements do not keep the others waiting.
const backlogTurn = 250 * time.Millisecond

// owed returns a request that s should serve before it makes way, or nil. A turn is for all who were waiting when it began.
// In the order of arrival each would pay for a login, and a busy node would fall ever further behind. See journal/turns.md.
func (l *ledger) owed(s *slot, now time.Time) *request {
	if now.Sub(s.opened) >= backlogTurn {
		return nil
	}
	for _, q := range l.queues {
		r := q.head()
		if q.group == s.group && r.arrived.Before(s.opened) && !r.fresh && l.suitable(q, r.want) == s && l.admits(q, now) {
			return r
		}
	}
	return nil
}
