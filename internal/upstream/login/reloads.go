package login

import (
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// Reloads counts the times that the server's configuration may have changed. Its zero value is ready, and safe for concurrent use.
type Reloads struct {
	count  atomic.Uint64
	bad    atomic.Uint64 // those that may have applied pg_hba.conf alone
	mu     sync.Mutex
	loaded int64     // the latest time at which a backend is known to have read the configuration
	noted  time.Time // when count last grew
}

// NoteBad takes a reload that has met an error, or a time in which one could have gone unseen.
func (r *Reloads) NoteBad() { r.bad.Add(1) }

// Note takes a value of backend.LoadedSQL.
func (r *Reloads) Note(loaded int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if loaded > r.loaded {
		r.loaded, r.noted = loaded, time.Now()
		r.count.Add(1)
	}
}

func (r *Reloads) latest() int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.loaded
}

func (r *Reloads) lastNoted() time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.noted
}

// NoteText is Note for the value as the server prints it.
func (r *Reloads) NoteText(text string) {
	loaded, _ := strconv.ParseInt(text, 10, 64) // the server has cast it to an integer
	r.Note(loaded)
}

// NoteNewServer is for a primary that has another configuration, and another clock.
func (r *Reloads) NoteNewServer() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.loaded, r.noted = 0, time.Now()
	r.count.Add(1)
}
