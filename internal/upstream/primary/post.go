package primary

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// A login costs a standby as much as dozens of looks. So where there are many nodes, each keeps its connection for some looks.
// A promotion or a restart shows there at once. That the address has passed to another machine shows only to the next login.

// loginSpacing is the time between two logins of all nodes together at a standby.
const loginSpacing = 300 * time.Millisecond

// post is a connection at a standby.
type post struct {
	conn       *backend.Conn
	until      time.Time
	generation uint64
}

// lookAt is visit for a scout of one of so many nodes.
func (u *Upstream) lookAt(ctx context.Context, address string, nodes int) answer {
	if p := u.takePost(ctx, address, time.Duration(nodes)*loginSpacing); p != nil {
		if a, ok := u.lookFrom(ctx, p.conn, address); ok {
			if _, taken := u.posts.LoadOrStore(address, p); taken {
				p.conn.Quit()
			}
			return a
		}
		p.conn.Close()
	}
	return u.visit(ctx, address, u.ownCaller())
}

// takePost returns nil unless a connection that lasts so long saves logins.
func (u *Upstream) takePost(ctx context.Context, address string, lasts time.Duration) *post {
	if kept, ok := u.posts.LoadAndDelete(address); ok {
		p := kept.(*post)
		if time.Now().Before(p.until) && p.generation == u.Generation() {
			return p
		}
		p.conn.Quit()
	}
	seen := u.Memory().Others[address]
	if lasts <= scoutInterval || !seen.Standby || seen.Writes || time.Since(seen.At) > 2*scoutInterval {
		return nil
	}
	conn, err := u.DialAt(ctx, address, u.Own(), backend.Own, u.ownCaller().params, func(*backend.Conn) error { return nil })
	if err != nil {
		return nil
	}
	return &post{conn, time.Now().Add(lasts), u.Generation()}
}

// lookFrom fails unless the server is still a standby.
func (u *Upstream) lookFrom(ctx context.Context, c *backend.Conn, address string) (a answer, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, seekLimit)
	defer cancel()
	a.Report = silence(address)
	if rows, err := c.Query(ctx, "SELECT pg_catalog.pg_is_in_recovery()"); err != nil || !slices.Equal(slices.Concat(rows...), []string{"t"}) {
		return a, false
	}
	defer context.AfterFunc(ctx, c.Close)()
	a.err = u.read(c, &a, u.ownCaller())
	return a, errors.Is(a.err, errInRecovery)
}

// leavePosts closes all but those at some hosts.
func (u *Upstream) leavePosts(kept []string) {
	for address := range u.posts.Range {
		if slices.Contains(kept, address.(string)) {
			continue
		}
		if p, ok := u.posts.LoadAndDelete(address); ok {
			go p.(*post).conn.Quit()
		}
	}
}
