package flush

import (
	"cmp"
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
)

const (
	// A guard costs each row up to a third of what storing it does, and an abort costs a few hundred rows their work
	// and their time. So a guard stays on for this many rows after the last bad one that it has caught.
	guardRows = 16 << 10
	retryRows = 16 * guardRows // see retryKeys
	// One slip in so many rows is excused, and so many of them may come together by chance.
	slipRows, maxSlips = guardRows / 2, 3
	// Claims cost this many rows far more than one rollback does. So a crowded table makes none once it has gone so long without a race.
	raceRows = 8 * guardRows
	// A guard's time doubles, up to so often, whenever a guard is needed again within retryRows of its end.
	maxRelapses = 3
	// A guard is suspended once it has been wrong this many times more often than right, or too slow in so many flushes in a row.
	maxStrikes, maxSlow = 4, 8
	// After that time it gets another chance, since the cause may have passed.
	suspension = 4 * time.Second
)

// GuardState decides which of a shape's guards are worth their cost. A failure turns a guard on, and what
// becomes of the rows that it turns away keeps it on. It is safe for concurrent use. A race may leave a
// guard in the wrong state, which changes no answer.
type GuardState struct {
	exist     plan.Guards
	rows      atomic.Int64  // that the shape has sent
	slipsPaid atomic.Int64  // how many it must have sent to make up for the duplicates that got past GuardKeys
	raced     atomic.Int64  // how many it had sent at the last sign of a race for a key
	repeated  atomic.Uint32 // see repeatedKeys
	slow      atomic.Int32
	guards    [plan.GuardCount]struct {
		tillRow       atomic.Int64
		suspendedTill atomic.Int64
		strikes       atomic.Int32
		relapses      atomic.Int32
	}
}

// On returns the guards that are on.
func (s *GuardState) On() (on plan.Guards) {
	rows := s.rows.Load()
	for i := range s.guards {
		if rows < s.guards[i].tillRow.Load() {
			on |= 1 << i
		}
	}
	return on
}

// IsOn reports whether one guard is on.
func (s *GuardState) IsOn(guard plan.Guards) bool {
	return s.rows.Load() < s.guards[bits.TrailingZeros8(uint8(guard))].tillRow.Load()
}

func (s *GuardState) isSuspended(guard plan.Guards, now time.Duration) bool {
	return int64(now) < s.guards[bits.TrailingZeros8(uint8(guard))].suspendedTill.Load()
}

// turnOn turns on one guard, and reports whether it could.
func (s *GuardState) turnOn(guard plan.Guards, now time.Duration) bool {
	if s.exist&guard == 0 || s.isSuspended(guard, now) {
		return false
	}
	g, rows := &s.guards[bits.TrailingZeros8(uint8(guard))], s.rows.Load()
	switch till := g.tillRow.Load(); {
	case till <= 0, rows >= till+retryRows, guard == plan.GuardUnique:
		g.relapses.Store(0)
	case rows >= till:
		g.relapses.Store(min(g.relapses.Load()+1, maxRelapses))
	}
	g.tillRow.Store(rows + guardRows<<g.relapses.Load())
	return true
}

// Judge records whether a guard was right to turn a row away.
func (s *GuardState) Judge(guard plan.Guards, right bool, now time.Duration) {
	if guard == 0 {
		return
	}
	switch g := &s.guards[bits.TrailingZeros8(uint8(guard))]; {
	case right:
		g.strikes.Store(max(0, g.strikes.Load()-1))
		s.turnOn(guard, now)
		if guard == plan.GuardUnique {
			s.retryKeys(now)
		}
	case g.strikes.Add(1) >= maxStrikes:
		s.suspend(guard, now)
	}
}

// retryKeys gives GuardKeys another chance. GuardUnique catches the same rows at a higher cost, and would so keep itself on.
func (s *GuardState) retryKeys(now time.Duration) {
	if s.rows.Load() >= s.guards[bits.TrailingZeros8(uint8(plan.GuardKeys))].tillRow.Load()+retryRows {
		s.turnOn(plan.GuardKeys, now)
	}
}

// repeatedKeys returns those that GuardKeys should cover: the ones that have ever failed a flush. A random ID beside a
// natural key never does, and a row that is sent twice is known by its first key.
func (s *GuardState) repeatedKeys() plan.KeySet {
	return cmp.Or(plan.KeySet(s.repeated.Load()), plan.AllKeys)
}

// noteRace follows a lost claim, or a duplicate that has failed a flush.
func (s *GuardState) noteRace() { s.raced.Store(s.rows.Load()) }

func (s *GuardState) hasRaces() bool { return s.rows.Load() < s.raced.Load()+raceRows }

// excusesSlip notes that a duplicate has got past GuardKeys, as one can whose rival has made no claim.
// It reports whether that is so rare that the rollbacks cost less than GuardUnique would.
func (s *GuardState) excusesSlip() bool {
	rows := s.rows.Load()
	paid := max(s.slipsPaid.Load(), rows) + slipRows
	if paid > rows+maxSlips*slipRows {
		return false
	}
	s.slipsPaid.Store(paid)
	return true
}

func (s *GuardState) judgeCost(guards plan.Guards, slow bool, now time.Duration) {
	if !slow {
		s.slow.Store(0)
	} else if s.slow.Add(1) >= maxSlow {
		s.slow.Store(0)
		s.suspend(guards, now)
	}
}

func (s *GuardState) suspend(guards plan.Guards, now time.Duration) {
	for i := range s.guards {
		if g := &s.guards[i]; guards&(1<<i) != 0 {
			g.suspendedTill.Store(int64(now + suspension))
			g.tillRow.Store(-retryRows)
			g.strikes.Store(0)
		}
	}
}
