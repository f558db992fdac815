package session

import (
	"runtime"
	"slices"
	"testing"
	"weak"

	"github.com/pgcarpool/pgcarpool/internal/session/status"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Lists that are reused, and stopped timers, go on pointing to a client's row or socket. Neither may lead to its session.
func TestNothingKeepsASessionThatHasEnded(t *testing.T) {
	r := newRig(t, "CREATE TABLE t (n int)")
	clients := make([]*rawClient, 8*dockedBatch)
	for i := range clients {
		clients[i] = r.connect()
	}
	clients[0].do(query("INSERT INTO t VALUES (0)"))
	harness.Eventually(t, "most clients to be docked", func() bool {
		r.insertTogether(clients)
		return r.dock.Len() > len(clients)/2
	})

	var sessions []weak.Pointer[session]
	r.eachSession(func(s *session) { sessions = append(sessions, weak.Make(s)) })
	for _, c := range clients {
		c.conn.Close()
	}
	r.served.Wait()
	defer func() { t.Log(len(sessions), "sessions are left") }()
	harness.Eventually(t, "the sessions to be collected", func() bool {
		runtime.GC()
		sessions = slices.DeleteFunc(sessions, func(s weak.Pointer[session]) bool { return s.Value() == nil })
		return len(sessions) == 0
	})
}

// insertTogether has a row of each client parked before any is sent.
func (r *rig) insertTogether(clients []*rawClient) {
	_, err := r.pool.Pause(r.ctx)
	harness.Must(r.t, err)
	for _, c := range clients {
		_, err := c.conn.Write(query("INSERT INTO t VALUES (1)"))
		harness.Must(r.t, err)
	}
	harness.Eventually(r.t, "all rows to be parked", func() bool {
		all := true
		r.eachSession(func(s *session) { all = all && s.status.State() != status.Idle })
		return all
	})
	r.pool.Resume()
	for _, c := range clients {
		c.do(nil)
	}
}

func (r *rig) eachSession(do func(*session)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range r.sessions {
		do(s)
	}
}
