package pool

import (
	"context"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/login"
)

func TestRecheckIsDueOnceAPurgeMustBeOver(t *testing.T) {
	c := newScene(8)
	c.judge = func(context.Context, backend.Login) (func(backend.Secret) bool, error) { return nil, context.Canceled }
	q := c.queue("shop", "web", Session)
	c.leases(q, 1)
	g := q.group
	g.standing.Join(login.Client{}, start)
	g.doubt(start)
	g.lost, g.rechecked = start, start.Add(longestPurge-2*time.Second)
	for since, want := range map[time.Duration]bool{longestPurge - time.Second: false, longestPurge: true} {
		if got := c.recheckDue(g, start.Add(since)); got != want {
			t.Errorf("%s after a termination a recheck is due: %t", since, got)
		}
	}
}
