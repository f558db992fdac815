package convoy

import (
	"cmp"
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge"
	"github.com/pgcarpool/pgcarpool/internal/session/convoy/form"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// countLog has the counts of a bounded number of reads, which outlast their lanes.
type countLog struct {
	mu     sync.Mutex
	byName map[merge.ShapeInfo]*form.Counts
}

const maxCounted = 1000

func (l *countLog) of(login backend.Login, f *form.Form) *form.Counts {
	key := merge.ShapeInfo{Database: login.Database, User: login.User, Statement: string(form.AppendMasked(nil, f.SQL, f.Dialect))}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byName == nil {
		l.byName = map[merge.ShapeInfo]*form.Counts{}
	}
	if l.byName[key] == nil {
		merge.MakeRoom(l.byName, maxCounted, func(c *form.Counts) int64 { return c.Merged.Load() + c.Passed.Load() })
		l.byName[key] = new(form.Counts)
	}
	l.byName[key].Latest.Store(f)
	return l.byName[key]
}

// Shapes lists the reads that have come in a crowd, in no order.
func (d *Depot) Shapes() (list []merge.ShapeInfo) {
	d.counts.mu.Lock()
	defer d.counts.mu.Unlock()
	for info, c := range d.counts.byName {
		f := c.Latest.Load()
		info.Rows, info.Flushes, info.Replayed, info.Passed = c.Merged.Load(), c.Convoys.Load(), c.Replayed.Load(), c.Passed.Load()
		info.ParkedTime, info.FlushTime = time.Duration(c.Waited.Load()), time.Duration(c.Rode.Load())
		if info.Reason = d.obstacle(f); info.Reason == form.NotARead || info.Rows+info.Replayed+info.Passed == 0 {
			continue
		} else if !f.Welcome() {
			info.Reason = cmp.Or(info.Reason, string(f.Why()))
		}
		if p := f.Proof(); p != nil && len(p.Tables) > 0 {
			info.Table = p.Tables[0]
		}
		list = append(list, info)
	}
	return list
}

// obstacle returns what keeps a form from riding, by its text, its latest proof or no-merge.
func (d *Depot) obstacle(f *form.Form) string {
	p := f.Proof()
	switch {
	case f.Obstacle != "" || p == nil:
		return f.Obstacle
	case p.Obstacle == "" && d.isOff(p.Tables):
		return merge.ReasonOff
	}
	return p.Obstacle
}
