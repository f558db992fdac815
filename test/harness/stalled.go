package harness

import (
	"testing"
	"time"
)

// UnlessStalled returns the result of an attempt that needs a new form's row to merge. Such a row rightly runs alone if the
// server stalls in its study, which nothing else can start. So an attempt that fails and is that slow is followed by another.
func UnlessStalled(attempt func() bool) bool {
	const attempts, stall = 5, 500 * time.Millisecond
	for range attempts {
		began := time.Now()
		if ok := attempt(); ok || time.Since(began) < stall {
			return ok
		}
	}
	return false
}

// Merges reports whether a flush stores the one row that insert sends. After a stall it calls insert again.
func (p *Proxy) Merges(t testing.TB, insert func()) bool {
	t.Helper()
	return UnlessStalled(func() bool {
		before := p.Metrics(t)
		insert()
		return p.Metrics(t).Since(before).Inserts("merged") == 1
	})
}
