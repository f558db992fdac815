package fault

import (
	"sync"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
)

// witness tells, from the wire alone, which rows a node may rightly be unsure of.
//
// A node that cannot learn an outcome gives up the link on which it asked. So
// the rows in doubt are among those last sent on some link, and the witness need
// keep only each link's last exchange that carried any.
type witness struct {
	links sync.Map // *faultlink.Link to *exchange

	mu     sync.Mutex
	passed map[record.Token]bool // the rows that have gone on a link that is no flush's
}

// exchange is written by its link's rule calls towards the server, which are in order.
type exchange struct {
	tokens []record.Token
	over   bool // a later exchange has begun, though it may carry no rows
}

func (w *witness) observe(m faultlink.Message) {
	if m.Dir != faultlink.ToServer {
		return
	}
	entry, ok := w.links.Load(m.Link)
	if !ok {
		entry = &exchange{}
		w.links.Store(m.Link, entry)
	}
	last := entry.(*exchange)
	last.over = last.over || m.Index == 0
	for token := range workload.Tokens(m.Body) {
		if last.over {
			last.tokens, last.over = last.tokens[:0], false
		}
		if last.tokens = append(last.tokens, token); !m.Link.IsFlush() {
			w.notePassed(token)
		}
	}
}

func (w *witness) notePassed(token record.Token) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.passed == nil {
		w.passed = map[record.Token]bool{}
	}
	w.passed[token] = true
}

// route is how a row travelled to the server.
type route uint8

const (
	unsent route = iota
	sentAlone
	sentInFlush
)

// lastSent returns the rows that were the last on their link. The relays must be closed.
func (w *witness) lastSent() map[record.Token]route {
	routes := map[record.Token]route{}
	for link, last := range w.links.Range {
		via := sentAlone
		if link.(*faultlink.Link).IsFlush() {
			via = sentInFlush
		}
		for _, token := range last.(*exchange).tokens {
			routes[token] = via
		}
	}
	return routes
}
