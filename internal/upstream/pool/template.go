package pool

import "time"

// CREATE DATABASE fails if its template has other sessions than the one that asks. The server gives them templateWait to leave.
const templateWait = 5 * time.Second

// StandAlone closes the login's idle backends for that time, if it has no other client.
func (l *Lease) StandAlone() {
	l.pool.mu.Lock()
	defer l.pool.unlock()
	l.slot.alone = time.Now()
}

func (p *Pool) sweepTemplates(now time.Time) {
	var lone []*group
	for _, s := range p.slots {
		if s.state == leased && !s.alone.Before(s.since) && now.Sub(s.alone) < templateWait && s.group.members.Len() == 1 {
			lone = append(lone, s.group)
		}
	}
	for _, g := range lone {
		p.closeIdle(func(s *slot) bool { return s.group == g && !s.witnesses() })
	}
}
