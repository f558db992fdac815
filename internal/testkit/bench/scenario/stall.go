package scenario

import (
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
)

const stallLength = 200 * time.Millisecond

// tokenSet holds the rows of stalled flushes.
type tokenSet struct {
	mu     sync.Mutex
	tokens map[record.Token]bool
}

func (s *tokenSet) add(data []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for token := range workload.Tokens(data) {
		s.tokens[token] = true
	}
}

func (s *tokenSet) contains(token record.Token) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.tokens[token]
}

// stallFlushes starts stalling flushes if the options ask for it, and then returns the test for their rows. A flush may
// carry its rows in any message up to its Sync, as a COPY does.
func (b *Bench) stallFlushes() func(record.Token) bool {
	s := &tokenSet{tokens: map[record.Token]bool{}}
	every := b.options.Cluster.StallEvery
	if every == 0 {
		return nil
	}
	var stalled sync.Map // the links whose current flush was stalled
	stall := faultlink.StallFlushes(every, stallLength, func(m faultlink.Message) { stalled.Store(m.Link, true) })
	b.cluster.Relay.SetRule(func(m faultlink.Message) faultlink.Action {
		action := stall(m)
		if _, ok := stalled.Load(m.Link); ok && m.Dir == faultlink.ToServer {
			s.add(m.Body)
			if m.Type == wire.MsgSync {
				stalled.Delete(m.Link)
			}
		}
		return action
	})
	return s.contains
}
