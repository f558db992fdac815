package merge

import (
	"sync/atomic"
	"time"

	"pgcarpool/internal/plan"
)

const (
	// Guards cost something for every row, so they last only this long after a shape's last bad row.
	guardsLast = 5 * time.Second
	// Beside GuardKeys, which does most of its work for less, GuardUnique lasts only this long after it was needed.
	uniqueGuardLasts = time.Second
)

// guardState holds which of a shape's optional guards are on. It is safe for
// concurrent use. A race may leave a guard in the wrong state, which changes no answer.
type guardState struct {
	on         atomic.Uint32 // plan.Guards
	banned     atomic.Uint32 // plan.Guards whose statement the server refuses
	lastBad    instant       // when a row was last found bad
	lastRemedy instant       // when a guard was last turned on
}

// active returns the guards that are on at the given time.
func (g *guardState) active(now time.Duration) plan.Guards {
	on := g.on.Load()
	if on != 0 && now > g.lastBad.load()+guardsLast {
		g.on.CompareAndSwap(on, 0)
		return 0
	}
	const both = uint32(plan.GuardKeys | plan.GuardUnique)
	if on&both == both && now > g.lastRemedy.load()+uniqueGuardLasts {
		g.on.And(^uint32(plan.GuardUnique))
	}
	return g.allowed(plan.Guards(on))
}

// allowed returns those of the guards that are not banned.
func (g *guardState) allowed(guards plan.Guards) plan.Guards {
	return guards &^ plan.Guards(g.banned.Load())
}

func (g *guardState) turnOn(guards plan.Guards, now time.Duration) {
	g.lastBad.store(now)
	g.lastRemedy.store(now)
	g.on.Or(uint32(guards))
}

// noteBadRow keeps the guards on for longer.
func (g *guardState) noteBadRow(now time.Duration) { g.lastBad.store(now) }

// ban keeps guards off for good.
func (g *guardState) ban(guards plan.Guards) { g.banned.Or(uint32(guards)) }
