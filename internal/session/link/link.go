// Package link is the sessions' side of one backend: its line, what it keeps of earlier clients, and what the present
// transaction has done there. It queues the node's own statements and judges that work. When a backend is taken or given up,
// and what its client is told, is for the session to decide.
package link

import (
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/carry/environ"
	"github.com/pgcarpool/pgcarpool/internal/session/carry/sequences"
	"github.com/pgcarpool/pgcarpool/internal/session/carry/statements"
	"github.com/pgcarpool/pgcarpool/internal/session/check"
	"github.com/pgcarpool/pgcarpool/internal/session/durable"
	"github.com/pgcarpool/pgcarpool/internal/session/flight"
	"github.com/pgcarpool/pgcarpool/internal/session/lease"
	"github.com/pgcarpool/pgcarpool/internal/session/listen"
	"github.com/pgcarpool/pgcarpool/internal/session/output"
	"github.com/pgcarpool/pgcarpool/internal/session/owner"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/session/reach"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
	"github.com/pgcarpool/pgcarpool/internal/session/residue"
	"github.com/pgcarpool/pgcarpool/internal/session/schema"
	"github.com/pgcarpool/pgcarpool/internal/session/share"
	"github.com/pgcarpool/pgcarpool/internal/session/status"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/barrier"
)

// Link is the sessions' side of one backend. It belongs to whichever session has the lease, and its buffers
// are therefore as many as the backends, not as the clients.
type Link struct {
	relay.Line

	holder  Holder
	metrics *status.Metrics

	Defaults environ.Defaults

	Output     output.Queue
	Check      check.Checker
	Statements statements.Carrier
	Sequences  sequences.Carrier
	Listening  listen.Backend
	Sharer     share.Sharer

	Residue   residue.Backend
	Leftovers []lease.Statement // what must run ahead of the next lease. By itself it would cost a round trip
	Witnessed []string          // what lease.Witness has returned

	Precious     bool     // no backend could take its place
	ForeignNames []string // the custom settings that it has had and its client lacks, since the login can open no other

	StandIn bool   // see the session's gate.go
	Heard   []byte // notifications that wait for the end of its client's block

	Cause plain.Cause // why its client is an owner
	Work  transaction
}

// transaction is what the client's statements have done since its state was last saved.
type transaction struct {
	Bookmark backend.Bookmark // of its check

	AdmittedAt plain.Moment // when the session came to its last statement that may compile code
	Held       merge.Hold   // in the node, before that; see the session's late.go
	Reach      reach.Set
	Ownership  owner.Claim
	Presumed   environ.Presumed
	LentNames  []string       // custom ones that the backend may have and its client lacks; see the session's preamble.go
	Borrowed   *plain.Verdict // what is yet to be vetted; see the session's projections.go
	Lent       lentWork
	Rechain    string // what opens a chained block again, after a failure

	Statements statements.Work
	Sequences  sequences.Work
	Sharing    share.Work

	Flight  InFlight
	Commits durable.Commits
	Ticket  barrier.Ticket // taken before they were sent

	Failed  bool // a statement has failed
	Ended   bool // a transaction has ended, and the lease went on
	Mixed   bool // a Query has come inside a pipeline
	Unwound bool // a change of its path may have been taken back
}

// InFlight is what the session keeps of the statements since the last ReadyForQuery.
type InFlight struct {
	flight.Request
	Statements statements.Request

	Admitted *prepared.Statement // by the client's last message, Describes aside

	Resets bool // they reset settings

	AsksTypes bool // they are the end of a login; see the session's typesQuery

	Resumable   *prepared.Statement // a lone insert, until the next Bind: a further Execute only fetches more of its rows
	ReplaySince time.Time           // when the merge engine handed that insert back, if it did
}

// NextTransaction forgets as much as a pinned backend may.
func (l *Link) NextTransaction(holds carry.Holds) {
	l.Listening.EndTransaction(holds&carry.Unread == 0)
	l.Bound, l.Sent, l.CaughtUp, l.Output.Completed = false, false, false, false
	l.Check.Reset()
	if holds&carry.Unread != 0 { // all must be read again
		l.Work = transaction{Reach: l.Work.Reach, Statements: l.Work.Statements.Untaken()}
		return
	}
	l.Work.Reach.Clear()
	l.Work = transaction{Reach: l.Work.Reach}
}

// Holder is the state of the client that has the backend.
type Holder struct {
	Login      *backend.Login
	Env        *environ.Env
	Holds      *carry.Holds // why it is pinned
	History    *residue.Client
	Catalog    *schema.Reader
	Statements *statements.Client
	LeasedAt   *plain.Moment // when it asked for a backend for its present transaction
}

// Of returns the link of a newly leased backend. serials counts the node's kept copies.
func Of(conn *backend.Conn, holder Holder, serials *atomic.Uint64, metrics *status.Metrics) *Link {
	l, isNew := backend.Local[Link](conn)
	if isNew {
		if l.Residue = residue.New(backend.Lasting[residue.Code](conn)); conn.FlushedCode {
			l.Residue.NoteFlushedCode()
		}
		l.Conn, l.Reach, l.Placed, l.MayCommit = conn, &l.Work.Reach.State, l.Residue.NotePlaced, l.mayCommit
		l.Check = check.Checker{Line: &l.Line, Reach: &l.Work.Reach, Execute: l.ExecuteOwn, RolesChanged: l.Residue.ExpirePlans, MovedAt: plain.Now()}
		l.Sequences = sequences.Carrier{Line: &l.Line, Reach: &l.Work.Reach, Work: &l.Work.Sequences, Execute: l.ExecuteOwn}
		l.Statements = statements.Carrier{
			Line: &l.Line, Reach: &l.Work.Reach, Flight: &l.Work.Flight.Request, Residue: &l.Residue.Statements, Sequences: &l.Sequences,
			Work: &l.Work.Statements, Request: &l.Work.Flight.Statements, Withdraw: l.Withdraw, Sharer: &l.Sharer,
		}
		l.Sharer = share.Sharer{
			Line: &l.Line, Residue: &l.Residue, Check: &l.Check, Flight: &l.Work.Flight.Request, Work: &l.Work.Sharing,
			Prepare: l.PrepareOwn, Serials: serials, Counters: &metrics.Sharing,
		}
		l.Output = output.Queue{Line: &l.Line, Request: &l.Work.Flight.Request, InDoubt: l.inDoubt}
		l.Listening = listen.Backend{Line: &l.Line, MayHaveNotified: l.mayHaveNotified, Unmarked: conn.Converted}
	}
	if conn.Lent { // or the look-up's reads of the catalog would fail the next check
		conn.Lent, l.Reads = false, ""
	}
	l.holder, l.metrics = holder, metrics
	return l
}

// Release forgets a client, and keeps the memory.
func (l *Link) Release() {
	l.Unnamed, l.Cause = nil, plain.Cause{}
	if l.NextTransaction(0); cap(l.Send) > 2*output.Chunk {
		l.Send = nil
	}
	l.holder, l.Client, l.Output.Pending, l.Output.Client = Holder{}, relay.Client{}, nil, nil
	l.Sharer.Detach()
}

// Owns reports whether the client is an owner, or about to be.
func (l *Link) Owns() bool { return *l.holder.Holds&carry.Owns != 0 || l.Work.Ownership != owner.None }
