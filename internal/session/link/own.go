package link

import (
	"strconv"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/lease"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

// A backend keeps the node's own statements prepared, and copies of clients'. See residue.Statements.

// ownNames are those of the lease's statements, by their numbers.
var ownNames = func() (names [lease.Statements][]byte) {
	for i := range names {
		names[i] = []byte(string(relay.OwnName) + strconv.Itoa(i))
	}
	return names
}()

// Withdraw closes the statements that are not the client's.
func (l *Link) Withdraw() {
	if !l.Residue.Shared() {
		return
	}
	closed := l.Residue.Withdraw()
	skipped := relay.Op{Hidden: true, Undone: func() { l.Residue.Restore(closed) }}
	for _, k := range closed.Copies() {
		l.Close(wire.KindStatement, k.Name, skipped)
	}
	for i, name := range ownNames {
		if closed.HasOwn(i) {
			l.Close(wire.KindStatement, name, skipped)
		}
	}
}

// ExecuteOwn executes a statement that the backend keeps, unless its client could see that.
func (l *Link) ExecuteOwn(st lease.Statement, o relay.Op, args ...string) {
	if !l.Residue.Shared() {
		l.Execute(st.SQL, o, args...)
		return
	}
	l.BindAndExecute(nil, l.PrepareOwn(st, o), o, args)
}

// PrepareOwn returns the name under which a shared backend has a statement.
func (l *Link) PrepareOwn(st lease.Statement, o relay.Op) []byte {
	if number := st.Number; !l.Residue.HasOwn(number) {
		l.Residue.SetOwn(number, true)
		o.Undone = func() { l.Residue.SetOwn(number, false) }
		l.Parse(ownNames[number], []byte(st.SQL), nil, o)
	}
	return ownNames[st.Number]
}

// QueueLeftovers queues what earlier leases have left to run.
func (l *Link) QueueLeftovers(o relay.Op) {
	for _, st := range l.Leftovers {
		if o.Takes = nil; st == lease.Witness {
			o.Takes = func(row []string) { l.Witnessed = row }
		}
		l.ExecuteOwn(st, o)
	}
	l.Leftovers = l.Leftovers[:0]
}

// AskShielded is a catalog.Ask on the client's own backend.
func (l *Link) AskShielded(sql string, args ...string) ([][]string, error) {
	if st, kept := lease.LookUp(sql); kept {
		return l.Ask(relay.Query{Catalog: true, Queue: func() { l.ExecuteOwn(st, relay.Asked(), args...) }})
	}
	return l.Ask(relay.Query{SQL: sql, Args: args, Catalog: true})
}

// BindUnnamed begins to send the one statement of a Query in the extended protocol.
func (l *Link) BindUnnamed(sql []byte, edits *carry.Edited) {
	l.Relay(wire.MsgParse, []byte{0}, sql, 0, 0, 0) // no name, and no parameters
	l.Push(relay.Op{Kind: wire.MsgParse, Hidden: true, Notices: true, Edited: edits})
	l.Send = (&wire.Bind{}).Append(l.Send)
	l.Push(relay.Op{Kind: wire.MsgBind, Hidden: true, Notices: true})
	l.Unnamed, l.Bound = nil, true
}

// ExecuteUnnamed runs what BindUnnamed has bound. If st is given, its commands are followed.
func (l *Link) ExecuteUnnamed(st *prepared.Statement) {
	l.Send = wire.AppendExecute(l.Send, "", 0)
	l.Push(relay.Op{Kind: wire.MsgExecute, Stmt: st})
}

// QueueBegin gives the backend the deferred block.
func (l *Link) QueueBegin(ahead relay.Op) {
	begin, portal := l.Txn.Begin(), l.DeferredPortal()
	if st, kept := lease.Begin(begin); kept && l.Residue.Shared() {
		l.BindAndExecute(portal, l.PrepareOwn(st, ahead), ahead, nil)
		l.Close(wire.KindPortal, relay.OwnName, ahead)
	} else {
		l.RunIn(portal, begin, ahead)
	}
	for _, sql := range l.Txn.AfterBegin() {
		l.RunAs(sql, ahead)
	}
}

// DeferredPortal returns the portal in which a deferred command must run.
func (l *Link) DeferredPortal() []byte {
	if l.Txn.HasPortal() {
		return nil
	}
	return relay.OwnName
}

// RollBack ends the backend's block, though a cancel or a timeout may hit that.
func (l *Link) RollBack() error {
	_, err := l.Ask(relay.Query{SQL: "ROLLBACK", Verbatim: true, Insist: true})
	return err
}

// Meet reads what must be known of a backend that no session has had since it took its kind.
func (l *Link) Meet() error {
	if l.Defaults.Role != "" {
		return nil
	}
	if l.Conn.Converted {
		rows, err := l.Ask(relay.Query{SQL: "SELECT WHERE pg_catalog.oidne(pg_catalog.pg_my_temp_schema(), 0::pg_catalog.oid)"})
		if l.Residue.HadTemporary = len(rows) > 0; err != nil {
			return err
		}
	}
	return l.Defaults.Read(&l.Line)
}

// ConnectionLimits returns none if the role may not read them.
func (l *Link) ConnectionLimits() (limits pool.ConnectionLimits) {
	rows, _ := l.AskShielded("SELECT rolconnlimit, datconnlimit FROM pg_roles, pg_database WHERE rolname = SESSION_USER AND datname = current_database()")
	for _, row := range rows {
		limits.Role, _ = strconv.Atoi(row[0])
		limits.Database, _ = strconv.Atoi(row[1])
	}
	return limits
}

// RunBarrier is for a server that takes no new connection, as in a smart shutdown. The backend is idle.
func (l *Link) RunBarrier(sql string) error {
	l.Reads = "" // its own reads are counted too
	if _, err := l.Ask(relay.Query{SQL: sql, Timed: true, Limit: relay.Forever}); err != nil || !l.Work.Commits.Interrupted {
		return err
	}
	return ErrUnreplicated
}

// RestoreName gives the backend its client's application_name again, if a reset has taken that.
func (l *Link) RestoreName() error {
	return l.holder.Env.RestoreName(&l.Line, l.Defaults, &l.Work.Reach.State, l.Work.Reach.Runs)
}
