package login

import (
	"log/slog"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool/ledger"
)

// This file tells an account's Standing which backends live, and evicts the clients for whom none vouches.
//
// A vetting asks the server whatever that takes: NoteGap, a recheck if one is due, the judge if NeedsJudge, EvictFallen,
// and a roll call of the leased backends if NeedsRollCall. No backend may first serve clients without one.

const (
	longestPurge = time.Minute // from the listing of a role's backends to the end of the last
	rollInterval = 500 * time.Millisecond
)

// never is later than any backend's opening.
var never = time.Unix(1<<40, 0)

func anySlot(*ledger.Slot) bool  { return true }
func isIdle(s *ledger.Slot) bool { return s.State() == ledger.Idle }

// Lives reports whether a backend is open, as far as NoteEnd has been told.
func (a *Account) Lives(s *ledger.Slot) bool {
	return s.Conn() != nil && !s.Ended && a.all.ledger.Current(s)
}

// oldest returns when the oldest backend that matches was opened, or never.
func (a *Account) oldest(match func(*ledger.Slot) bool) time.Time {
	opened := never
	for _, s := range a.group.Slots() {
		if a.Lives(s) && match(s) && s.Opened().Before(opened) {
			opened = s.Opened()
		}
	}
	return opened
}

// lastSeen returns until when s is known not to have been terminated. The end of a leased backend goes unseen while its client reads nothing.
func lastSeen(s *ledger.Slot, idle bool, now time.Time) time.Time {
	if idle || s.Conn().Expired() {
		return now
	}
	return latest(s.Since(), s.Seen)
}

// Expect takes a client that has been admitted, perhaps on cached answers, and is about to Join. It reports whether a
// backend vouches for its secret, or the next would check it.
func (a *Account) Expect(secret backend.Secret, asked backend.Method, now time.Time) (settled bool) {
	a.NoteMethod(asked)
	a.standing.Expect(secret, now)
	return secret.IsZero() || a.standing.Vouched(secret, a.oldest(anySlot)) || a.checked && secret == a.secret
}

// End is how a backend goes.
type End struct {
	Terminated bool // by the server, perhaps in a purge
	Idle       bool // so the node would have seen an earlier end
}

// NoteEnd must be told of each backend that goes. Unless the server has lately terminated one, the others vouch in its place.
func (a *Account) NoteEnd(s *ledger.Slot, end End, now time.Time) {
	if s.Ended {
		return
	}
	lived := a.Lives(s)
	if s.Ended = true; end.Terminated {
		a.dropUnlisted(s, now)
		a.doubt(now)
		if a.lost = now; a.needsVetting() {
			a.heldSince = now
			a.vetSoon()
		}
	} else if next := a.oldest(anySlot); lived && s.Opened().Before(next) && now.Sub(a.lost) > longestPurge {
		a.standing.HandOver(s.Opened(), next, lastSeen(s, end.Idle, now))
	}
	a.EvictFallen(now)
}

// dropUnlisted takes a terminated backend. If that was a purge, it has missed the logins that were under way, though they
// may have had the old password. So unless an older backend shows that it was none, the younger ones serve no further lease.
func (a *Account) dropUnlisted(ended *ledger.Slot, now time.Time) {
	listed := latest(ended.Dialled(), now.Add(-longestPurge))
	if !a.checked || a.group.Key().Own || a.oldest(anySlot).Before(listed) {
		return
	}
	for _, s := range a.group.Slots() {
		s.Ended = true
	}
	a.spend(anySlot)
}

// EvictFallen disconnects the clients for whom no backend vouches.
func (a *Account) EvictFallen(now time.Time) {
	if oldest := a.oldest(anySlot); a.standing.AnyFallen(oldest) {
		if n := a.Evict(func(m *Member) bool { return a.standing.Fallen(m.client, oldest) }, now); n > 0 {
			a.note(slog.LevelWarn, "ending clients whose password or read-only default has changed, since no backend from before that is left", "clients", n)
		}
	}
}

// Tend does what depends on time. A backend vouches for those that it has outlived by longer than a purge takes.
func (a *Account) Tend(paused bool, now time.Time) {
	a.tendLending(now)
	a.advice.Unmerged.Store(a.all.ledger.Unmerged(a.group))
	a.standing.Forget(now.Add(-longestPurge))
	if a.vetting == vetted && !paused && a.RecheckDue(now) && a.group.Has(a.Lives) { // a dial asks by itself
		a.vetSoon()
	}
	if !a.standing.AtRisk() {
		return
	}
	oldest, slots := a.oldest(anySlot), a.group.Slots()
	if i := slices.IndexFunc(slots, func(s *ledger.Slot) bool { return s.Opened().Equal(oldest) }); i >= 0 {
		a.standing.HandOver(oldest, now, lastSeen(slots[i], isIdle(slots[i]), now).Add(-longestPurge))
	}
	if a.vetting == vetted && now.Sub(a.vetted) > rollInterval && a.NeedsRollCall() {
		a.vetSoon()
	}
}

// vetting is the state of the vettings that no dial waits for.
type vetting uint8

const (
	vetted vetting = iota
	vettingDue
	vettingNow
)

func (a *Account) vetSoon() {
	idle := a.vetting == vetted
	if a.vetting = vettingDue; idle {
		a.all.effects.Vet(a)
	}
}

// NextVetting reports whether one is due. Effects.Vet takes one after another until none is.
func (a *Account) NextVetting(now time.Time) (due bool) {
	if due = a.vetting == vettingDue; due {
		a.vetting = vettingNow
	} else {
		a.vetting, a.vetted = vetted, now
	}
	return due
}

// needsVetting reports whether the idle backends, whose end the node would see, do not vouch for all who may need it.
func (a *Account) needsVetting() bool {
	return a.NeedsRollCall() || !a.checked && a.all.judge != nil && a.standing.AnyUnvouched(a.oldest(isIdle))
}

// NeedsJudge reports whether that is so, and the server checks no secret.
func (a *Account) NeedsJudge() bool { return !a.checked && a.needsVetting() }

// NeedsRollCall reports whether some client stays only for a backend that is leased.
func (a *Account) NeedsRollCall() bool { return a.standing.AnyFallen(a.oldest(isIdle)) }

// AllVouched reports whether no client would have to go, were its secret found outdated.
func (a *Account) AllVouched() bool { return !a.standing.AnyUnvouched(a.oldest(anySlot)) }

// NoteVerdict takes the judge's answer to a question that was asked at a time.
func (a *Account) NoteVerdict(valid func(backend.Secret) bool, asked time.Time) {
	if !a.checked && asked.After(a.judged) {
		a.judged = asked
		a.standing.Judge(valid, asked)
	}
}
