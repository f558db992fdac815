package relay

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/overhead"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/pipeline"
	"github.com/pgcarpool/pgcarpool/internal/session/sqlerr"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// Query is a question of the node's own. With only SQL it is a simple Query, which may have several statements.
type Query struct {
	SQL  string
	Args []string // with these, Catalog or Queue, SQL is one statement or none

	// Queue adds messages behind SQL. Ask hides them, and adds their Sync. It is called for each try.
	Queue func()

	Place Place
	For   overhead.Kind // in the metrics

	Catalog  bool // it reads definitions. So it runs under catalog.Shield, and the backend needs a new mark
	Timed    bool // the client's statement_timeout stays, because the query reads that or waits for the client's locks
	Verbatim bool // nothing precedes it, because it is the client's text or begins a block
	Once     bool // a cancel is the client's, and ends it
	Insist   bool // it is repeated after a cancel even in a transaction, as a ROLLBACK can be

	// Limit is how long the server has to answer before the backend is closed. Zero stands for DefaultLimit.
	// There is none while a client's statement is under way or about to be, since that may wait for the same locks.
	Limit time.Duration
}

// Place says where among the client's messages a query runs.
type Place uint8

// The places.
const (
	// Between is outside a pipeline, or where a Sync does that no harm. A failure is returned as a *wire.Error.
	Between Place = iota
	// Apart is ahead of a client's statement, in a transaction of its own. A failure or a cancel fails the request,
	// and is returned as ErrSkipped.
	Apart
	// Within is like Apart, but in the client's transaction. It takes only SQL, of one statement.
	Within
	// Behind is Within, but shares the round trip of the messages that are queued.
	Behind
)

// Ahead returns Apart or else Within.
func Ahead(apart bool) Place {
	if apart {
		return Apart
	}
	return Within
}

const (
	// DefaultLimit lets a server stall for as long as a failover takes.
	DefaultLimit = 2 * time.Minute
	// Forever is the limit of a query that waits where the client's own would.
	Forever time.Duration = -1
)

// A cancelled query is tried a few times, and many more if it fails at once, as under a tiny statement_timeout.
const (
	fewTries, manyTries = 5, 200
	quickFor            = time.Second
)

var errSilent = errors.New("the server has not answered a query of pgcarpool's own")

// Ask runs a query, and returns its rows. Any INFO message counts as a row of one column.
//
// Outside a transaction it lifts the client's statement_timeout, waits for no safe snapshot, and is repeated if
// a late cancel hits it. Inside one it changes no setting, and its failure is that of the transaction.
func (l *Line) Ask(q Query) ([][]string, error) {
	if q.Catalog {
		q.For = overhead.Catalog
	}
	switch q.Place {
	case Between:
		return l.insist(&q)
	case Behind: // its time is the client's
		return l.within(q.SQL)
	}
	if err := l.CatchUp(); err != nil {
		return nil, err
	}
	if q.Place == Within {
		defer l.book(&q, time.Now())
		return l.within(q.SQL)
	}
	rows, err := l.insist(&q)
	if e, refused := wire.Refusal(err); refused {
		l.Fail(e)
	} else if err == nil && l.Signals.Cancelled() {
		l.Fail(sqlerr.Cancelled())
	} else {
		return rows, err
	}
	return nil, l.CatchUp()
}

// AskFor books all queries that name no purpose to one, until it is called with overhead.Other.
func (l *Line) AskFor(kind overhead.Kind) { l.asksFor = kind }

// Ping has an idle backend answer a Sync. It fails only if that is lost.
func (l *Line) Ping() error {
	if _, err := l.Ask(Query{Once: true}); l.Broken != nil {
		return err
	}
	return nil
}

func (l *Line) book(q *Query, began time.Time) { l.Overhead.Since(cmp.Or(q.For, l.asksFor), began) }

func (l *Line) insist(q *Query) (rows [][]string, err error) {
	defer l.book(q, time.Now())
	alone := l.Txn.Idle()
	for tries, began := 1, time.Now(); ; tries++ {
		rows, err = l.try(q, alone)
		if q.Once || !alone && !q.Insist || !wire.HasCode(err, wire.CodeCancelled) || l.Broken != nil ||
			tries == manyTries || tries >= fewTries && time.Since(began) > quickFor {
			return rows, err
		}
	}
}

func (l *Line) try(q *Query, alone bool) ([][]string, error) {
	limited := q.Limit != Forever && q.Place == Between && !slices.ContainsFunc(l.Ops.Pending(), func(o Op) bool { return !o.Hidden })
	if limited {
		l.watchdog.start(cmp.Or(q.Limit, DefaultLimit), l.Conn)
	}
	l.queue(q, alone && !q.Verbatim)
	l.Answer = Answer{}
	err := l.Exchange()
	if limited && l.watchdog.stop() {
		l.Broken, err = errSilent, ErrLost
	}
	rows, failure := l.Answer.Rows, l.Answer.Err
	switch l.Answer.Rows, l.Answer.Err = nil, nil; {
	case err != nil:
		return nil, err
	case failure != nil:
		return nil, failure
	}
	return rows, nil
}

const untimed = "SET LOCAL statement_timeout = 0;"

// queue adds a query's messages. guarded says that the transaction is its own.
func (l *Line) queue(q *Query, guarded bool) {
	parsed := l.Txn.InPipeline() && l.Ops.State() == pipeline.Unsynced // a client's Parse may have taken the snapshot
	undefers := guarded && !parsed && l.mayDefer()
	if q.Queue == nil && q.Args == nil && !q.Catalog && q.SQL != "" {
		sql := q.SQL
		if guarded && !q.Timed {
			sql = untimed + sql
		}
		if undefers {
			sql = backend.Undeferred + ";" + sql
		}
		l.Query([]byte(sql), Asked())
		return
	}
	first := len(l.Ops.Pending())
	switch {
	case q.Catalog:
		l.Reads = "" // its own reads are counted too
		for _, statement := range catalog.Shield() {
			l.Execute(statement, Asked())
		}
	case undefers && (q.SQL != "" || q.Queue != nil):
		l.Undefer()
	}
	if q.SQL != "" {
		if guarded && !q.Timed && !q.Catalog {
			l.Execute(untimedStatement, Asked())
		}
		l.Execute(q.SQL, Asked(), q.Args...)
	}
	if q.Queue != nil {
		q.Queue()
	}
	for ops := l.Ops.Pending(); first < len(ops); first++ {
		ops[first].Hidden, ops[first].Asked = true, true
	}
	l.Sync(Asked())
}

// untimedStatement is untimed for the extended protocol, where a SET LOCAL outside a block logs a warning.
const untimedStatement = "SELECT WHERE pg_catalog.set_config('statement_timeout', '0', true) IS NULL"

func (l *Line) within(sql string) ([][]string, error) {
	l.Answer = Answer{}
	l.RunAs(sql, Asked())
	err := l.CatchUp()
	answer := l.Answer
	if l.Answer = (Answer{}); answer.Err != nil {
		l.Replies.Refuse(answer.Err)
	}
	if err != nil {
		return nil, err
	}
	return answer.Rows, nil
}

// Undefer keeps the statements that are queued next from waiting for a safe snapshot.
func (l *Line) Undefer() {
	if l.mayDefer() {
		l.Execute(backend.Undeferred, Asked())
	}
}

// mayDefer reports whether the next transaction may be read-only, by what is reported or by a statement under way.
func (l *Line) mayDefer() bool {
	return l.Conn.MayDefer() || slices.Contains(l.Reach.Settings, backend.ReadOnlyDefault)
}
