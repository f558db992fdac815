package flush

import (
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"pgcarpool/internal/merge/plan"
	"pgcarpool/internal/pg/sqltext"
	"pgcarpool/internal/pg/wire"
)

// These are the waits for locks that come before any row has run, and so hold no key and waste no ID.

// waitLong lets the steps that queue adds wait for each lock for so long.
func (p *program) waitLong(wait time.Duration, queue func()) {
	usual, _ := p.backend.conn.Settings().Get("statement_timeout")
	p.set("statement_timeout", []byte("0"))
	p.set("lock_timeout", milliseconds(wait))
	queue()
	p.set("statement_timeout", []byte(usual))
	p.set("lock_timeout", milliseconds(p.backend.patience.Lock))
}

// parseOnly queues a Parse. That locks the tables which sql names, and needs no right on them.
func (p *program) parseOnly(sql string) {
	p.out, p.steps = wire.AppendParse(p.out, "", sql, nil), append(p.steps, step{role: forLock, parses: &unnamed})
}

// AwaitLock begins a transaction that locks a shape's table. The next Flush goes on with it, and must
// have only rows that were there before this call, since their time is the transaction's. Rest ends it otherwise.
func (b *Backend) AwaitLock(s *Shape, wait, now time.Duration) error {
	p := &b.program
	if failure := b.stamp([]*Table{s.Table}, now); failure != nil {
		return failure.err
	}
	began := time.Now()
	p.begin()
	p.call(&readCommitted)
	p.waitLong(min(wait, b.patience.Other/2), func() { p.parseOnly(s.lock.SQL) })
	p.limitTime()
	if failure := p.pause(); failure != nil {
		return failure.err
	}
	b.lockedSince = began
	return nil
}

var beginBlock = Statement{SQL: "BEGIN ISOLATION LEVEL READ COMMITTED", light: true}

// HoldLock locks a table for the look-ups that follow, until Rest. Once one of those has failed, all do.
func (b *Backend) HoldLock(table sqltext.Name, wait time.Duration) error {
	p := &b.program
	p.begin()
	p.call(&beginBlock)
	b.inBlock = true
	p.waitLong(min(wait, b.patience.Other/2), func() { p.parseOnly("INSERT INTO " + table.String() + " DEFAULT VALUES") })
	if failure := p.runHarmless(); failure != nil {
		return failure.err
	}
	return nil
}

// letGo ends the transaction of AwaitLock or HoldLock, if there is one.
func (b *Backend) letGo() {
	if b.lost || !b.inBlock && b.lockedSince.IsZero() {
		return
	}
	p := &b.program
	if p.begin(); b.inBlock {
		p.parseUnnamed([]byte("ROLLBACK"), nil, step{})
		p.out = wire.AppendExecute(new(wire.Bind).Append(p.out), "", 0)
	}
	b.inBlock, b.lockedSince, b.lost = false, time.Time{}, p.runHarmless() != nil
}

// awaitParents waits until the parent tables of a row's foreign keys are free. The row itself would meet their locks only after it
// has drawn its ID. Each gets a transaction of its own, since a lock that is taken earlier than alone could close a deadlock.
func (b *Backend) awaitParents(s *Shape, wait time.Duration) error {
	if len(s.Plan.Sequences) == 0 || s.Plan.Conflict != plan.NoClause { // a row with a conflict may not need them
		return nil
	}
	p := &b.program
	p.tables = p.tables[:0] // see patience
	for _, key := range s.Plan.Table.ForeignKeys {
		if !key.Nameable {
			continue
		}
		p.begin()
		p.waitLong(min(wait, b.patience.Other/2), func() { p.parseOnly("SELECT FROM " + key.ParentSQL + " FOR KEY SHARE") })
		if failure := p.runHarmless(); failure != nil {
			return failure.err
		}
	}
	return nil
}

// turnWait is how long a flush waits for its turn. With its rows' own waits it must stay below oldest.
const turnWait = 200 * time.Millisecond

var turnStatement = Statement{SQL: "SELECT FROM pg_catalog.pg_advisory_xact_lock($1)", Params: []uint32{pgtype.Int8OID}, light: true}

// takeTurn queues a wait for all nodes' other flushes that take turns at the first row's table.
func (p *program) takeTurn() {
	const prefix = "pgcp"
	key := appendInt32([]byte(prefix), int(p.rows[0].table().facts.OID))
	p.waitLong(turnWait, func() { p.query(&turnStatement, step{role: forTurn}, key) })
}

// StuckAfter is how long a flush may wait for the rest of its messages before others end it.
const StuckAfter = 5 * time.Second

const endStuckSQL = `SELECT pg_catalog.count(pg_catalog.pg_terminate_backend(pid))::pg_catalog.text FROM pg_catalog.pg_stat_get_activity(NULL)
WHERE application_name = 'pgcarpool flush' AND wait_event = 'ClientRead' AND xact_start IS NOT NULL
  AND query_start < pg_catalog.now() - $1::pg_catalog.interval AND pg_catalog.pg_has_role(usesysid, 'USAGE')
  AND datid = (SELECT oid FROM pg_catalog.pg_database WHERE datname = pg_catalog.current_database())`

// ServerEndsStuckFlushes reports whether there is no need for EndStuckFlushes.
func (b *Backend) ServerEndsStuckFlushes() bool { return b.conn.TransactionLimit() > 0 }

// EndStuckFlushes ends this role's flushes whose nodes have stopped in the middle of them.
// It returns how many there were. A node that resumes learns the true outcome, or that it is uncertain.
func (b *Backend) EndStuckFlushes() (ended int) {
	var count []byte
	p := &b.program
	p.beginLookUp()
	p.set("role", []byte("none")) // only the login may signal its backends
	p.query(b.constant(endStuckSQL, pgtype.TextOID), keepValue(step{}, &count), []byte(StuckAfter.String()))
	if p.runHarmless() != nil {
		return 0 // without the right, rows wait on
	}
	ended, _ = strconv.Atoi(string(count))
	return ended
}
