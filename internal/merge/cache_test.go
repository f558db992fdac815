package merge

import (
	"testing"
	"time"
	"unique"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

func TestPlansOfAJobThatKeepsReturningDoNotPileUp(t *testing.T) {
	e := newEngine(DefaultConfig(), prometheus.NewRegistry(), nil)
	c := &e.cache
	newLogin := func() *statement {
		return &statement{scope: unique.Make(scope{login: backend.Login{Defaults: new(backend.Defaults)}})}
	}
	use := func(st *statement, now time.Duration) *template {
		found := c.template(st.scope, nil, new(spellings), func() form { return form{} })
		if found.touch(now); found.verdict.Load() == nil {
			s := &shape{table: &table{Table: new(flush.Table)}}
			c.tables[tableKey{scope: st.scope}], c.shapes[shapeKey{table: s.table}], c.outlines[found.key] = s.table, s, new(outline)
			found.verdict.Store(&verdict{shape: s})
			e.spellings.add(st, found, nil)
			c.forgetUnused(now, &e.spellings)
		}
		return found
	}

	firstJob, service := newLogin(), newLogin()
	use(firstJob, time.Second)
	kept := use(service, time.Second)
	for now := time.Minute; now < time.Hour; now += time.Minute {
		if use(newLogin(), now); use(service, now) != kept {
			t.Fatal("a plan in use was forgotten")
		}
	}
	if n := max(len(c.templates), len(c.families), len(c.outlines), len(c.shapes), len(c.tables)); n > 1+int(2*formLife/time.Minute) {
		t.Errorf("the plans of %d logins are kept", n)
	}
	if e.spellings.find(firstJob) != nil {
		t.Error("the first job's spelling is kept")
	}
}

func TestLongFormsAreKeptOnlyUpToTheirWeight(t *testing.T) {
	e := newEngine(DefaultConfig(), prometheus.NewRegistry(), nil)
	const size, room = 50_000, 1 << 20
	e.cache.room = room
	first := &statement{scope: unique.Make(scope{})}
	for i := range 200 {
		found := e.cache.template(first.scope, make([]byte, size+i), &e.spellings, func() form { return form{} })
		if found.touch(time.Duration(i) * time.Second); i == 0 {
			e.spellings.add(first, found, nil)
		}
	}
	if n := len(e.cache.templates); n == 0 || n*size > room || e.spellings.find(first) != nil {
		t.Errorf("%d forms are kept, or the first one's spelling", n)
	}
}
