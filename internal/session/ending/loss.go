package ending

import (
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/sqlerr"
)

// Cause is why a backend is lost.
type Cause struct {
	Kind Kind
	Err  *wire.Error // the server's last error, if there is one
}

// Kind tells causes apart.
type Kind uint8

// The kinds of Cause.
const (
	Broken       Kind = iota // the server or the link has ended it
	BeginRefused             // the server has failed a BEGIN that the node had answered, and skips all that follows
	Killed                   // the node is ending the client
	Failover                 // the same, and the backend's server is no longer the primary
)

// Fate is what has become of the request that was under way.
type Fate uint8

// The fates.
const (
	Unsent     Fate = iota // nothing has run
	RolledBack             // or it has failed, and the client has the server's own error
	Uncertain              // it may have committed
)

// Awaits is what the client has yet to get for its request.
type Awaits uint8

// What a client may await.
const (
	AwaitsNothing Awaits = iota
	AwaitsReady          // it has all its results
	AwaitsResult
)

// State is what the session had when its backend was lost.
type State struct {
	Pinned    bool // state of the client's has gone with the backend
	Listens   bool
	InBlock   bool // as of the last ReadyForQuery
	Suspended bool // the backend had only a stand-in for an empty block, and the node is paused

	Awaits       Awaits
	Failed       bool // the request has had its error
	Exited       bool // and that is FATAL, under exit_on_error
	LoneInsert   bool // it was one insert, which leaves nothing in the session
	HalfPrepared bool // it has prepared a statement and nothing else. A driver that saw that fail would take the name for free
	OnlyReads    bool // its transaction is proved to store nothing
}

// Driver is what the client can take.
type Driver struct {
	EndsLogin       bool // the request is the last of its login, and an error for that would end the application
	MiscountsAtSync bool // it loses count of its results at an error for a Sync
	ExitsOnError    bool // it has asked that every error end its session
}

// Verdict is what the session must do.
type Verdict struct {
	Outcome Outcome
	Err     *wire.Error // nil if the client has had its error, or gets none. With FailAndDoom it is for the next request
	Rule    string      // that has decided, for the log
}

const killedRule, failoverRule = "killed", "failover with nothing to lose"

// Intended reports whether the node has ended the client, which has lost nothing by accident.
func (v Verdict) Intended() bool { return v.Rule == killedRule || v.Rule == failoverRule }

type loss struct {
	Cause
	Fate
	State
	Driver
}

// intact reports whether the client had nothing on the backend ahead of its request.
func (l *loss) intact() bool { return !l.Pinned && !l.InBlock }

func (l *loss) certain() bool { return l.Fate != Uncertain }

func (l *loss) killed() bool { return l.Kind == Killed || l.Kind == Failover }

func (l *loss) has(code string) bool { return l.Err != nil && l.Err.Code == code }

func (l *loss) reason() *wire.Error {
	if l.Err == nil {
		return wire.Fatalf("08006", "the session's backend went away")
	}
	return l.Err
}

func (l *loss) reasonAsError() *wire.Error { return l.reason().WithSeverity("ERROR") }

func none(*loss) *wire.Error { return nil }

func always(e func() *wire.Error) func(*loss) *wire.Error {
	return func(*loss) *wire.Error { return e() }
}

// rules is read from the top, and the first that applies decides.
var rules = []struct {
	name    string
	applies func(*loss) bool
	outcome Outcome
	err     func(*loss) *wire.Error
}{
	// Outside a pause, the loss may be meant for the client.
	{"empty block in a pause", func(l *loss) bool { return l.Suspended && !l.Pinned && !l.killed() && l.Fate == Unsent }, GoOn, none},
	{"end of a login", func(l *loss) bool { return l.EndsLogin }, Close, none},
	{"BEGIN refused", func(l *loss) bool { return l.Kind == BeginRefused && !l.Pinned }, Fail, (*loss).reason},
	{killedRule, func(l *loss) bool { return l.Kind == Killed && l.certain() && !l.Failed }, Fatal, always(sqlerr.Killed)},
	// Any other client of the old primary is told that its backend is lost, by a later rule.
	{failoverRule, func(l *loss) bool { return l.Kind == Failover && l.certain() && !l.Failed && l.intact() }, Fatal, always(sqlerr.Killed)},
	{"nothing sent", func(l *loss) bool { return l.Fate == Unsent && l.intact() && !l.HalfPrepared }, Fail, always(sqlerr.Unsent)},
	{"exit_on_error", func(l *loss) bool { return l.certain() && l.Exited }, Exit, none},
	{"failed insert", func(l *loss) bool { return l.Fate == RolledBack && l.intact() && l.Failed && l.LoneInsert }, Fail, none},
	// The error that the client has says nothing of the loss.
	{"failed, with no state", func(l *loss) bool { return l.certain() && l.Failed && !l.Pinned && !l.Listens }, FailAndDoom, (*loss).reason},
	{"failed, with state", func(l *loss) bool { return l.certain() && l.Failed }, FailAndEnd, none},
	// A driver drops an error that answers nothing, and would take the ReadyForQuery behind it for a commit.
	{"between requests", func(l *loss) bool { return l.Awaits == AwaitsNothing }, Fatal, (*loss).reason},
	{"at a Sync", func(l *loss) bool { return l.Awaits == AwaitsReady && l.certain() }, Fatal, (*loss).reason},
	{"uncertain at a Sync", func(l *loss) bool { return l.Awaits == AwaitsReady && l.MiscountsAtSync }, Reset, none},
	// A driver that sends the statement again doubles nothing.
	{"the client's own FATAL", func(l *loss) bool {
		return l.Fate == RolledBack && (l.has(sqlerr.CodeTransactionTimeout) || l.ExitsOnError && l.Err != nil)
	}, Fatal, (*loss).reason},
	{"read terminated", func(l *loss) bool { return l.OnlyReads && l.has(sqlerr.CodeTerminated) }, FailAndEnd, (*loss).reasonAsError},
	{"uncertain", func(l *loss) bool { return !l.certain() }, FailAndEnd, always(wire.Uncertain)},
	{"rolled back", func(*loss) bool { return true }, FailAndEnd, (*loss).reasonAsError},
}

// Decide judges the loss of a backend.
func Decide(cause Cause, fate Fate, state State, driver Driver) Verdict {
	l := &loss{cause, fate, state, driver}
	for _, rule := range rules {
		if rule.applies(l) {
			return Verdict{rule.outcome, rule.err(l), rule.name}
		}
	}
	panic("the last rule always applies")
}
