package schema

import (
	"sync/atomic"
	"time"
)

// turns has sessions read a database's definitions one at a time. After DDL, or when many backends are new, all want the same ones.
// But where each in the line has wanted others, as thousands of tenants do of a new node, several read at once.
type turns struct {
	first, further chan struct{} // a slot is full while a session reads
	taken          atomic.Uint64
	unlike         atomic.Int32 // how many in a row have waited, and then still had to read
}

const (
	furtherTurns = 7
	minUnlike    = 8
)

func newTurns() *turns {
	return &turns{first: make(chan struct{}, 1), further: make(chan struct{}, furtherTurns)}
}

// take waits for other sessions' look-ups, unless those are stuck. It returns what ends the turn.
func (t *turns) take() (end func(hasRead bool)) {
	const patience = 200 * time.Millisecond
	select {
	case t.first <- struct{}{}:
		t.unlike.Store(0)
		t.taken.Add(1)
		return func(bool) { <-t.first }
	default:
	}
	for {
		before, slots, further := t.taken.Load(), t.first, t.further
		if t.unlike.Load() < minUnlike {
			further = nil
		}
		select {
		case slots <- struct{}{}:
		case further <- struct{}{}:
			slots = further
		case <-time.After(patience):
			if t.taken.Load() == before {
				return func(bool) {}
			}
			continue
		}
		t.taken.Add(1)
		return func(hasRead bool) {
			if n := t.unlike.Load(); hasRead {
				t.unlike.Store(min(n+1, 2*minUnlike))
			} else {
				t.unlike.Store(n / 2)
			}
			<-slots
		}
	}
}
