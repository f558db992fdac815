package txn

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// server is a model of PostgreSQL's transaction block.
type server struct {
	status     byte
	mode       string // of the block
	inherited  string // the mode that a failure leaves
	savepoints []string
}

func newServer() *server { return &server{status: wire.TxIdle} }

// run executes a statement that the model knows, and reports whether it has succeeded.
func (s *server) run(sql string) bool {
	verb, name, _ := strings.Cut(sql, " ")
	at := -1
	for i, have := range s.savepoints {
		if have == name {
			at = i
		}
	}
	switch open := s.status == wire.TxOpen; {
	case verb == "BEGIN" && s.status == wire.TxIdle:
		*s = server{status: wire.TxOpen, mode: name}
	case sql == "ROLLBACK":
		*s = *newServer()
	case sql == "COMMIT AND CHAIN" && s.status != wire.TxIdle:
		*s = server{status: wire.TxOpen, mode: s.mode, inherited: s.mode}
	case verb == "SAVEPOINT" && open:
		s.savepoints = append(s.savepoints, name)
	case verb == "RELEASE" && open && at >= 0:
		s.savepoints = s.savepoints[:at]
	case verb == "REWIND" && at >= 0:
		s.status, s.savepoints = wire.TxOpen, s.savepoints[:at+1]
	case sql != "WORK" || s.status == wire.TxFailed:
		s.fail()
		return false
	}
	return true
}

func (s *server) fail() {
	if s.status != wire.TxIdle {
		s.status = wire.TxFailed
	}
	if s.status == wire.TxFailed && len(s.savepoints) == 0 {
		s.mode = s.inherited
	}
}

func (s *server) equals(t *server) bool {
	return s.status == t.status && s.mode == t.mode && s.inherited == t.inherited && slices.Equal(s.savepoints, t.savepoints)
}

// node uses a State as a session does.
type node struct {
	State
	backend *server // nil while the block is the node's, or there is none
}

// rebuilt returns a server that has been given the node's block.
func (n *node) rebuilt() *server {
	s := newServer()
	if n.Idle() {
		return s
	}
	for _, sql := range append([]string{n.Begin()}, n.AfterBegin()...) {
		s.run(sql)
	}
	if n.Stranded() {
		s.fail()
	}
	return s
}

func (n *node) answerLocally(sql string) bool {
	switch verb, name, _ := strings.Cut(sql, " "); {
	case verb == "BEGIN" && n.Idle():
		n.Defer(sql, Begun)
	case sql == "ROLLBACK":
		n.End()
	default:
		return verb == "SAVEPOINT" && n.Savepoint(name) || verb == "RELEASE" && n.Release(name) || verb == "REWIND" && n.RollbackTo(name)
	}
	return true
}

// acquire leases a backend, which first answers a query of the node's own.
func (n *node) acquire() {
	n.backend = n.rebuilt()
	n.Postpone()
	n.Ready([]byte{wire.TxIdle})
	n.Resume()
	if n.Deferred() {
		n.Send()
	} else if n.Stranded() {
		n.Ready([]byte{wire.TxFailed})
	}
}

func (n *node) pass(sql string) bool {
	ok := n.backend.run(sql)
	n.Ready([]byte{n.backend.status})
	if ok && sql == "COMMIT AND CHAIN" {
		begin := "BEGIN " + n.backend.mode
		n.Ready([]byte{wire.TxIdle})
		n.Defer(begin, Chained)
	}
	if n.Idle() || n.Deferred() {
		n.backend = nil
	}
	return ok
}

// Whatever the node answers itself, defers, retracts or refuses, its client's block is the one that a server would have.
func TestBlockIsThatOfADirectClient(t *testing.T) {
	statements := []string{
		"BEGIN", "BEGIN serializable", "ROLLBACK", "COMMIT AND CHAIN", "WORK", "ERROR",
		"SAVEPOINT a", "SAVEPOINT b", "RELEASE a", "RELEASE b", "REWIND a", "REWIND b",
	}
	var seen [phases]int
	for seed := range uint64(2000) {
		random, direct, n := rand.New(rand.NewPCG(seed, 0)), newServer(), &node{}
		var history []string
		for range 40 {
			if n.Deferred() && random.IntN(4) == 0 { // the client idles, and its BEGIN is sent in vain
				n.acquire()
				n.Ready([]byte{"ITE"[random.IntN(3)]})
				n.Retract()
				n.backend = nil
			}
			sql, got, want := statements[random.IntN(len(statements))], true, false
			switch {
			case n.backend == nil && n.answerLocally(sql):
				want = direct.run(sql)
			case n.backend == nil && !n.Idle() && random.IntN(3) == 0:
				n.Strand()
				direct.fail()
				sql, got = sql+" (refused)", false
			default:
				if n.backend == nil {
					n.acquire()
				}
				got, want = n.pass(sql), direct.run(sql)
			}
			n.EndRequest()
			seen[n.phase]++
			history = append(history, sql)
			has := n.backend
			if has == nil {
				has = n.rebuilt()
			}
			if got != want || n.Status() != direct.status || !has.equals(direct) {
				t.Fatalf("seed %d, after %q: success %v, status %c and block %+v, but directly %v and %+v", seed, history, got, n.Status(), has, want, direct)
			}
		}
	}
	if at := slices.Index(seen[:], 0); at >= 0 {
		t.Errorf("no run was %v", phase(at))
	}
}

// A server, or a fault, must never meet a move that is forbidden.
func TestOutsideEventsSuitEachPhase(t *testing.T) {
	for p := range phases {
		for _, e := range []event{readyIdle, readyOpen, readyFailed, strand, end} {
			if !moves[p][e].allowed {
				t.Errorf("event %d in phase %v", e, p)
			}
		}
	}
	if s := new(State); s.Ready([]byte("X")) || s.Ready(nil) || s.Ready([]byte("II")) {
		t.Error("a malformed ReadyForQuery is taken")
	}
}

func TestOnlyAnEmptyChainedBlockIsFresh(t *testing.T) {
	for origin, fresh := range map[Origin]bool{Begun: false, Reopened: true, Chained: true} {
		var s State
		s.Defer("BEGIN", origin)
		if s.Fresh() != fresh {
			t.Errorf("origin %d: fresh is %v", origin, s.Fresh())
		}
		if s.Send(); s.Fresh() {
			t.Errorf("origin %d: still fresh on a backend", origin)
		}
	}
}
