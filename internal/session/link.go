package session

import (
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/lease"
	"github.com/pgcarpool/pgcarpool/internal/session/pipeline"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// link is the sessions' side of one backend. It belongs to whichever session has the lease, and its buffers
// are therefore as many as the backends, not as the clients.
type link struct {
	conn *backend.Conn

	unnamed *prepared.Statement // what the unnamed statement is, if that is known

	defaultRole, defaultPath, defaultName string // what RESET gives; the role is empty until they have been read

	counts

	sharing sharing
	plans   plans
	kept    map[string]*keptCopy // by their texts
	own     uint16               // a bit for each lease.Statement that it has
	placed  []classify.Name      // of the client's statements that it may have

	leftovers []lease.Statement // what must run ahead of the next lease. By itself it would cost a round trip

	hadTemporary bool // it has a temporary schema, which also fixes its temp_buffers

	// The messages under way.
	send   []byte
	ops    pipeline.Queue[op]
	names  []byte // backs the ops' names
	answer answer // to the session's own query
	broken error  // why the backend is lost
	unfit  bool   // it works, but must not serve another lease
	asked  bool   // a message of the client's is being forwarded

	cause plain.Cause // why its client is an owner
	transaction
}

// transaction is what the client's statements have done since its state was last saved.
type transaction struct {
	began     plain.Moment
	reach     reach
	check     checkState
	draws     drawsState
	ownership ownership
	presumed  presumed
	survey    carry.Survey // for the text last admitted
	inFlight
	durability

	portal  *prepared.Statement                   // of the unnamed portal
	portals map[classify.Name]*prepared.Statement // named portals whose statements are followed
	lent    []classify.Name                       // the statements that PREPARE has made on the backend
	channel carry.Channels

	bound    bool // a portal has been made or a Query run
	runs     bool // a query, a write or a call has
	failed   bool // a statement has failed
	ended    bool // a transaction has ended, and the lease went on
	mixed    bool // a Query has come inside a pipeline
	adjusted bool // a statement may have changed how literals are read
}

// inFlight is what the statements since the last ReadyForQuery may do.
type inFlight struct {
	admitted *prepared.Statement // by the client's last message, Describes aside
	steady   *plain.Verdict      // on the text last admitted, if that is steady and for the unnamed portal

	executed  bool // run something since the last end of a transaction among them
	commits   bool // commit before the request's end
	ends      bool // and that end, which may commit, has been queued
	stopped   bool // the server has failed one of them, and the client has been given that error
	inFailed  bool // and that has left a failed transaction block
	atSync    bool // the client's Sync has been taken
	aborted   bool // the server has ended the backend before it came to the request's end
	closes    bool // end a transaction, one way or the other
	opens     bool // leave a new transaction open
	chained   bool // and nothing has run in it
	recovers  bool // end the failed state of one
	copies    bool // ask for COPY data
	synced    bool // a Sync has come during a COPY that had failed already
	resets    bool // reset settings
	converted bool // they are a Query, sent in the extended protocol
	thwarted  bool // a message of the proxy's own has failed just ahead of a COMMIT

	// What is added ahead of the Query's EXECUTE commands, by their places.
	inText   map[int]string // the PREPARE of what they execute
	renewals map[int]string // or else what tells its calls which values the backend lacks

	listings []*prepared.Statement // what the text last admitted runs, if that must be told of statements that the backend lacks
	listed   *merge.Description    // and then that text's own result

	named int // statements that the client has asked to prepare under a name, since it last asked to run one

	noticed int // where the last notice ends in session.out, so that no search for the last reply need go further back

	parsing parsingState // how far session.parsing has kept up with them

	lone        loneState
	resumable   *prepared.Statement // that insert, until the next Bind: a further Execute only fetches more of its rows
	replaySince time.Time           // when the merge engine handed that insert back, if it did
}

// loneState says whether a request is a lone insert, whose replies are held back until its outcome is certain.
type loneState uint8

const (
	nothingExecuted loneState = iota
	loneExecute               // so far
	loneQuery                 // the same, and the client sent it as a simple Query
	notLone
)

func (f *inFlight) isLone() bool { return f.lone == loneExecute || f.lone == loneQuery }

// reset forgets a client, and keeps the memory.
func (l *link) reset() {
	l.unnamed, l.cause = nil, plain.Cause{}
	l.forgetTransaction()
}

func (t *transaction) forgetTransaction() {
	t.reach.reset()
	*t = transaction{reach: t.reach}
}

// nextTransaction forgets as much as a pinned backend may.
func (l *link) nextTransaction(holds carry.Holds) {
	if holds&carry.Unread != 0 { // all must be read again
		l.transaction = transaction{reach: l.reach, runs: l.runs, lent: l.lent, channel: l.channel}
		return
	}
	l.forgetTransaction()
}

func linkOf(conn *backend.Conn) *link {
	l, ok := conn.Local.(*link)
	if !ok {
		l = &link{conn: conn, counts: counts{movedAt: plain.Now()}}
		conn.Local = l
	}
	return l
}
