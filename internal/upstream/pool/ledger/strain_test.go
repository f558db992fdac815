package ledger

import (
	"testing"
	"time"
)

func TestSlowLoginsHoldBackOnlyQueuesWhoseBackendsWillReturn(t *testing.T) {
	const ms = time.Millisecond
	type ages []time.Duration
	for name, c := range map[string]struct {
		login, ago    time.Duration
		leases, dials ages
		nodes         int
		holds         bool
	}{
		"a quick login":             {login: 15 * ms, leases: ages{ms}, nodes: 16},
		"a slow one":                {login: 50 * ms, ago: 400 * ms, leases: ages{ms}, nodes: 16, holds: true},
		"the same on the only node": {login: 50 * ms, ago: 400 * ms, leases: ages{ms}, nodes: 1},
		"a stalled one, long ago":   {login: time.Minute, ago: longestStrain, leases: ages{ms}, nodes: 16},
		"no backend":                {login: 50 * ms, nodes: 16},
		"backends behind a lock":    {login: 50 * ms, leases: ages{ms, time.Minute}, nodes: 16},
		"a new dial":                {login: 15 * ms, dials: ages{5 * ms}, nodes: 1},
		"an overdue dial":           {login: 15 * ms, dials: ages{50 * ms}, nodes: 1, holds: true},
		"a dial that hangs":         {login: 15 * ms, dials: ages{longestStrain}, nodes: 1},
	} {
		var s strain
		now := time.Now()
		s.note(c.login, 10*ms, c.nodes, now.Add(-c.ago))
		q := &queue{use: use{class: Session}, group: &Group{quickest: quickest{took: 10 * ms}}, leases: len(c.leases) + len(c.dials)}
		for state, all := range map[State]ages{Leased: c.leases, Dialing: c.dials} {
			for _, age := range all {
				q.group.slots = append(q.group.slots, &Slot{queue: q, charged: true, state: state, since: now.Add(-age)})
			}
		}
		if s.holds(q.kin(now), 16, now) != c.holds {
			t.Errorf("%s: want holds to be %t", name, c.holds)
		}
	}
}

func TestOverloadedServerGetsFewBriefStatementsOfEachNode(t *testing.T) {
	for name, c := range map[string]struct {
		nodes    int
		ago, age time.Duration
		crowds   bool
	}{
		"one of many nodes":    {nodes: 16, crowds: true},
		"the only node":        {nodes: 1},
		"a past overload":      {nodes: 16, ago: longestStrain},
		"leases behind a lock": {nodes: 16, age: stuckAfter},
	} {
		var s strain
		now, q := time.Now(), &queue{use: use{class: Session}, group: new(Group), leases: 4}
		s.noteOverload(c.nodes, now.Add(-c.ago))
		for range q.leases {
			q.group.slots = append(q.group.slots, &Slot{queue: q, charged: true, state: Leased, since: now.Add(-c.age)})
		}
		if s.crowds(q, now) != c.crowds {
			t.Errorf("%s: want crowds to be %t", name, c.crowds)
		}
	}
}
