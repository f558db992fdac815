package pool

import (
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// CREATE DATABASE fails if its template has other sessions than the one that asks. The server gives them templateWait to leave.
const templateWait = 5 * time.Second

// StandAlone closes the database's idle backends for that time, if it has no other client.
func (l *Lease) StandAlone() {
	l.pool.mu.Lock()
	defer l.pool.unlock()
	l.slot.alone = time.Now()
}

func (p *Pool) sweepTemplates(now time.Time) {
	var templates []string
	for _, s := range p.slots {
		if s.state == leased && !s.alone.Before(s.since) && now.Sub(s.alone) < templateWait {
			templates = append(templates, s.group.key.database)
		}
	}
	for _, database := range templates {
		clients := 0
		for key, g := range p.groups {
			clients += g.members.Len() * one(key.database == database)
		}
		p.closeIdle(func(s *slot) bool { return clients == 1 && s.group.key.database == database && s.kind != backend.Own })
	}
}
