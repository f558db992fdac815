package session

import (
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
)

// Applications use pg_backend_pid() as a key to their rows, and as the target of a signal. So a client whose statement may
// call it keeps its backend until it leaves, and that is then closed: the ID never names another client.

var callsPID = plain.Cause{Why: "may call pg_backend_pid(), which must name this session alone"}

// keepProcessID follows a transaction. Its pin was taken ahead, unless the call has been defined since the proof.
func (s *session) keepProcessID() {
	if s.link.work.reach.Kinds.Has(plain.KnowsPID) && !s.hasOwnBackend() {
		s.holds |= carry.ProcessID
	}
}

// noteToldPID takes a statement that is about to run. See showSenders.
func (s *session) noteToldPID(summary *classify.Summary) {
	if summary.ShowsPID {
		s.toldPID = s.link.Conn.PID
	}
}
