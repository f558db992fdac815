package session

import (
	"time"

	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/farewell"
	"github.com/pgcarpool/pgcarpool/internal/session/flight"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
	"github.com/pgcarpool/pgcarpool/internal/session/txn"
)

// COMMIT AND CHAIN, or a COMMIT and a BEGIN in one request, would keep a backend from ever being between transactions.
// So the node rolls the new block back while that is still empty, and defers a BEGIN with the same modes.

// unchainSQL takes no snapshot.
const unchainSQL = "SHOW transaction_isolation; SHOW transaction_read_only; SHOW transaction_deferrable; ROLLBACK"

const chainAgain = "ROLLBACK AND CHAIN"

// noteChain follows a text that is about to run, and chains.
func (s *session) noteChain(text *classify.Summary) {
	s.link.Work.Rechain = chainAgain
	if last := text.Commands[len(text.Commands)-1]; last.Bare && text == s.query.Summary { // a failure undoes the modes of a BEGIN
		s.link.Work.Rechain = "ROLLBACK;" + string(s.query.SQL[last.End:])
	}
}

// unchain follows a request. If that has chained, the backend is left idle and the client's new block postponed.
// A loss shows at the next exchange.
func (s *session) unchain() {
	l := s.link
	if l.Work.Flight.Block != flight.BlockChained || !s.txn.Open() || l.Work.Flight.Stop != flight.Unstopped || l.Work.Mixed {
		return
	}
	modes, err := l.Ask(relay.Query{SQL: unchainSQL})
	for began := time.Now(); err != nil; time.Sleep(time.Millisecond) { // as by a cancel that was too late for the client's
		if l.Broken != nil || time.Since(began) > farewell.LastWords {
			_ = l.Lose(err)
			s.txn.Mend()
			return
		}
		if _, err = l.Ask(relay.Query{SQL: l.Work.Rechain, Verbatim: true}); err == nil {
			modes, err = l.Ask(relay.Query{SQL: unchainSQL})
		}
	}
	access := map[string]string{"on": " READ ONLY", "off": " READ WRITE"}[modes[1][0]]
	deferrable := map[string]string{"on": " DEFERRABLE", "off": " NOT DEFERRABLE"}[modes[2][0]]
	origin := txn.Reopened
	if l.Work.Rechain == chainAgain {
		origin = txn.Chained
	}
	s.deferBegin("BEGIN ISOLATION LEVEL "+modes[0][0]+access+deferrable, origin)
	s.txn.Postpone()
}
