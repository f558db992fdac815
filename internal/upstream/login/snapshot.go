package login

import (
	"context"
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// Snapshots keeps one snapshot at a time for all the dials that are under way. It is safe for concurrent use.
type Snapshots struct {
	// With runs an exchange on a backend of the proxy's own login, unless there is none.
	With func(context.Context, func(*backend.Conn) error)

	mu     sync.Mutex
	latest *snapshot
}

// Dials may join a snapshot for so long. It ends after twice that, since it holds back the server's vacuuming.
const joinWithin = time.Second

type snapshot struct {
	mu    *sync.Mutex // guards dials and conn
	dials int
	conn  *backend.Conn // while it stands

	began        time.Time
	end          context.CancelFunc
	taken, ended chan struct{}
}

// join returns once a snapshot stands, or could not be taken.
func (all *Snapshots) join(ctx context.Context) *snapshot {
	all.mu.Lock()
	for s := all.latest; s != nil && (s.dials == 0 || time.Since(s.began) > joinWithin); s = all.latest {
		all.mu.Unlock()
		<-s.ended
		all.mu.Lock()
	}
	if all.latest == nil {
		ctx, end := context.WithTimeout(ctx, 2*joinWithin)
		all.latest = &snapshot{mu: &all.mu, began: time.Now(), end: end, taken: make(chan struct{}), ended: make(chan struct{})}
		go all.keep(ctx, all.latest)
	}
	s := all.latest
	s.dials++
	all.mu.Unlock()
	select {
	case <-s.taken:
	case <-s.ended:
	}
	return s
}

// keep holds s until ctx ends.
func (all *Snapshots) keep(ctx context.Context, s *snapshot) {
	all.With(ctx, func(conn *backend.Conn) error {
		lasting, cancel := context.WithTimeout(context.WithoutCancel(ctx), 3*joinWithin)
		defer cancel()
		if _, err := conn.Script(lasting, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT"); err == nil {
			s.setConn(conn)
			close(s.taken)
			<-ctx.Done()
			s.setConn(nil)
		}
		_, err := conn.Insist(lasting, "ROLLBACK")
		return err
	})
	all.mu.Lock()
	defer all.mu.Unlock()
	all.latest = nil
	close(s.ended)
}

func (s *snapshot) setConn(conn *backend.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.conn = conn
}

// stands reports whether s is still held, on another backend's server.
func (s *snapshot) stands(beside *backend.Conn) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.conn != nil && s.conn.Generation == beside.Generation && s.conn.Alive()
}

func (s *snapshot) leave() {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.dials--; s.dials == 0 {
		s.end()
	}
}
