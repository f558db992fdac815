package session

import (
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// activity is how a session has spent its time. It reads the clock once at each change of state.
type activity struct {
	since atomic.Int64 // the plain.Moment of the last change
	spent [states]atomic.Int64

	passing plain.Moment // when its present request first wanted a backend, or zero. Only the session reads it
}

func (s *session) setState(state State) {
	a, old := &s.published.activity, State(s.published.state.Swap(uint32(state))&^sweptFlag)
	passes := state == Waiting || state == Active
	if !passes && !s.txn.InPipeline() {
		a.passing = 0
	}
	if begins := passes && a.passing == 0; begins || state != old {
		now := plain.Now()
		if began := a.since.Swap(int64(now)); began != 0 {
			a.spent[old].Add(int64(now) - began)
		}
		if begins {
			a.passing = now
		}
	}
}

// read returns the time in the present state, and in each since the login.
func (a *activity) read(state State) (present time.Duration, spent [states]time.Duration) {
	for i := range spent {
		spent[i] = time.Duration(a.spent[i].Load())
	}
	if since := plain.Moment(a.since.Load()); since != 0 {
		present = time.Duration(plain.Now() - since)
	}
	spent[state] += present
	return present, spent
}
