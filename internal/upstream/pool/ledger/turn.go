package ledger

import (
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// Where uses take turns, each turn costs the server a login. So a backend stays for longer, the more nodes there are.
const (
	turnPerNode = 20 * time.Millisecond
	longestTurn = 2 * time.Second
)

func (l *Ledger) leastTurn() time.Duration {
	return min(time.Duration(l.limits.Nodes-1)*turnPerNode, longestTurn)
}

// turnBefore returns how long a backend stays while r waits. All queues must have had theirs well before r's patience ends.
func (l *Ledger) turnBefore(r *Request, now time.Time) time.Duration {
	left := l.config.Wait/3 - now.Sub(r.arrived)
	return max(0, min(l.leastTurn(), left/time.Duration(max(1, len(l.queues)))))
}

// loginsAreSlow reports whether the server has lately had no processor to spare for one.
func (l *Ledger) loginsAreSlow(now time.Time) bool {
	return l.strain.stretch > slowLogin && now.Sub(l.strain.at) < longestPause || now.Before(l.strain.overloadedTill)
}

// hasHadTurn returns the test of whether a backend may make way for other clients. While logins are slow, all wait for the
// youngest, or a larger budget would cost the server more of them.
func (l *Ledger) hasHadTurn(r *Request, now time.Time) func(*Slot) bool {
	least := l.turnBefore(r, now)
	young := func(s *Slot) bool {
		return s.kind.ServesClients() && (now.Sub(s.opened) < least || s.LogsIn() && now.Sub(s.dialled) < 2*least)
	}
	held := l.loginsAreSlow(now) && slices.ContainsFunc(l.slots, young)
	return func(s *Slot) bool {
		return (!s.kind.ServesClients() || !held && !young(s)) && (!l.repays(s, now.Sub(r.arrived), now) || r.mayConvert(s))
	}
}

// makesDo reports whether q should take no backend from others, since its own may be slow only as logins are.
func (l *Ledger) makesDo(q *queue, now time.Time) bool {
	if !q.kind.ServesClients() || !l.loginsAreSlow(now) {
		return false
	}
	least := l.leastTurn()
	return q.group.Has(func(s *Slot) bool {
		return s.queue == q && (s.LogsIn() || s.Returns()) && now.Sub(s.since) < least
	})
}

// defersToBacklog reports whether r's turn should wait while a rival queue serves far older requests. The logins of
// hundreds of turns would take the server's time from those. One whose leases last is no reason to wait.
func (l *Ledger) defersToBacklog(r *Request, now time.Time) bool {
	return !r.Fresh && r.Class == Session && now.Sub(r.arrived) < l.config.Wait/3 && r.queue.group.Has(func(s *Slot) bool {
		oldest := s.queue.head()
		return oldest != nil && s.queue.rivals(r.queue) && r.arrived.Sub(oldest.arrived) > passedFor && s.Returns() && now.Sub(s.since) < stuckAfter
	})
}

// backlogTurn is long enough to repay a login, so that slow statements do not keep the others waiting.
const backlogTurn = 250 * time.Millisecond

// owed returns a request that s should serve before it makes way, or nil. A turn is for all who were waiting when it began.
// In the order of arrival each would pay for a login, and a busy node would fall ever further behind. See journal/turns.md.
func (l *Ledger) owed(s *Slot, now time.Time) *Request {
	if now.Sub(s.opened) >= backlogTurn {
		return nil
	}
	for _, q := range l.window.queues {
		r := q.head()
		if q.group == s.group && r.arrived.Before(s.opened) && l.choose(r) == s && l.admits(q, now) {
			return r
		}
	}
	return nil
}

// maxPassed bounds both how many namesakes go before a request, and how far behind it one is looked for.
const maxPassed = 16

// namesake returns a request close behind r that wants just the custom settings that s has had, if r wants others.
// A backend never forgets their names. So r would close s, or spoil it for those clients, while one of its own sort is about to return.
func (l *Ledger) namesake(r *Request, s *Slot) *Request {
	if r.behind == nil || r.Fresh || r.passed >= maxPassed || s.group != r.queue.group || s.kind != backend.General || s.state != Idle || s.conn.HasJust(r.Want) {
		return nil
	}
	for i, other := 0, r.behind; i < maxPassed && other != nil; i, other = i+1, other.behind {
		if !other.Fresh && s.conn.HasJust(other.Want) && l.fit(other, s) != unfit {
			r.passed++
			return other
		}
	}
	return nil
}
