package scenario

import (
	"sync"
	"time"

	"pgcarpool/internal/bench/record"
	"pgcarpool/internal/bench/workload"
	"pgcarpool/internal/relay"
)

const stallLength = 200 * time.Millisecond

// tokenSet holds the rows of stalled flushes.
type tokenSet struct {
	mu     sync.Mutex
	tokens map[record.Token]bool
}

func (s *tokenSet) contains(token record.Token) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.tokens[token]
}

// stallFlushes starts stalling flushes if the options ask for it.
func (b *Bench) stallFlushes() *tokenSet {
	s := &tokenSet{tokens: map[record.Token]bool{}}
	if every := b.options.Cluster.StallEvery; every > 0 {
		b.cluster.Relay.SetRule(relay.StallFlushes(every, stallLength, func(m relay.Message) {
			s.mu.Lock()
			defer s.mu.Unlock()
			for token := range workload.Tokens(m.Body) {
				s.tokens[token] = true
			}
		}))
	}
	return s
}
