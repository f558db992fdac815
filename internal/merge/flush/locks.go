package flush

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/batch"
	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// parseOnly queues a Parse. That locks the tables which sql names, and needs no right on them.
func (p *program) parseOnly(sql string) {
	p.out, p.steps = wire.AppendParse(p.out, "", sql, nil), append(p.steps, step{role: forLock, parses: &unnamed})
}

// ParentIsLocked reports whether a parent table that a shape's rows would need, after they have drawn an ID, stays locked for so long.
// Each gets a transaction of its own, since a lock that is taken earlier than alone could close a deadlock.
func (b *Backend) ParentIsLocked(s *Shape, wait time.Duration) bool {
	if s.Plan.Conflict != plan.NoClause { // a row with a conflict may not need them
		return false
	}
	p := &b.program
	p.tables = append(p.tables[:0], s.Table) // see patience
	for _, key := range s.Plan.Table.ForeignKeys {
		if !key.Nameable {
			continue
		}
		p.begin()
		p.set("lock_timeout", milliseconds(wait))
		p.parseOnly("SELECT FROM " + key.ParentSQL + " FOR KEY SHARE")
		if failure := p.runHarmless(); failure != nil {
			return wire.HasCode(failure.err, wire.CodeLockTimeout)
		}
	}
	return false
}

// turnWait is how long a flush waits for its turn. With its rows' own waits it must stay below Patience.age.
const turnWait = 200 * time.Millisecond

// lineWait is how long one that Queues does at most, however long its statements may take. A paused node may have the turn.
const lineWait = 550 * time.Millisecond

// longerInLine returns how much more a flush that Queues may wait for its turn, and how much older it may then be.
// With the waits that follow the last test of its age, that is still less than the server's usual deadlock_timeout.
func (p *program) longerInLine() (turn, age time.Duration) {
	if !p.job.Queues {
		return 0, 0
	}
	limit := p.backend.patience.Statement
	return max(0, min(limit*11/16, lineWait)-turnWait), limit * 5 / 16
}

var (
	turnStatement  = Statement{SQL: "SELECT pg_catalog.now(), pg_catalog.clock_timestamp() FROM pg_catalog.pg_advisory_xact_lock($1)", Params: []uint32{pgtype.Int8OID}, light: true}
	shareStatement = Statement{SQL: "SELECT pg_catalog.pg_advisory_xact_lock_shared($1)", Params: []uint32{pgtype.Int8OID}, light: true}
)

// takeTurn queues a wait for all nodes' other flushes that take turns at the first row's table, or at that which its functions update.
func (p *program) takeTurn() {
	const prefix = "pgcp"
	first := p.rows[0].Form.Shape.Plan
	table := first.Table.OID
	if first.Code != nil {
		table = cmp.Or(first.Code.Turn, table)
	}
	key := func(s batch.Stripe) []byte {
		key := appendInt32([]byte(prefix), int(table))
		key[len(prefix)-1] += byte(s)
		return key
	}
	var wider [][]byte // which another node may not have divided
	for s := p.job.Stripe; s > 0; s = s.Parent() {
		wider = append(wider, key(s.Parent()))
	}
	p.awaitTurn(key(p.job.Stripe), wider)
}

// takeTurnAtKey queues a wait for those that have the same hottest key. Of several that are about as hot, all choose alike.
func (p *program) takeTurnAtKey() {
	times, most := map[uint64]int{}, 0
	for _, r := range p.rows {
		if key := r.Key(); key != 0 && r.mayUpdate() {
			times[key]++
			most = max(most, times[key])
		}
	}
	if maps.DeleteFunc(times, func(_ uint64, n int) bool { return 2*n < most }); most > 0 {
		p.awaitTurn(binary.BigEndian.AppendUint32([]byte("pgco"), uint32(slices.Min(slices.Collect(maps.Keys(times))))), nil)
	}
}

// awaitTurn queues the wait for an advisory lock, behind a share of each wider one from the last.
func (p *program) awaitTurn(key []byte, wider [][]byte) {
	longer, _ := p.longerInLine()
	p.set("lock_timeout", milliseconds(turnWait+longer))
	for _, key := range slices.Backward(wider) {
		p.query(&shareStatement, step{role: forTurn}, key)
	}
	p.query(&turnStatement, step{role: forTurn, onRow: func(p *program, _ *step) error {
		p.turnTook = time.Duration(readDraw(p.values[len(p.values)-1]).Value-readDraw(p.values[0]).Value) * time.Microsecond
		return nil
	}}, key)
	p.set("lock_timeout", milliseconds(p.job.LockWait))
}

// TurnKey returns a hash that is equal on all nodes for two rows whose functions may lock the same row.
func (r *Row) TurnKey() uint64 { return r.hash(0, r.Form.Shape.Plan.Code.TurnSlots) }

// StuckAfter is how long a flush may wait for its node before others end it.
const StuckAfter = 5 * time.Second

// EndStuckSQL takes StuckAfter, and a database or else NULL for its own. It ends the stuck flushes there of the roles whose rights its caller has.
const EndStuckSQL = `SELECT pg_catalog.concat_ws(' ',
  pg_catalog.count(pg_catalog.pg_terminate_backend(pid)) FILTER (WHERE application_name = 'pgcarpool flush' AND wait_event IN ('ClientRead', 'ClientWrite')
    AND query_start < pg_catalog.now() - $1::pg_catalog.interval),
  pg_catalog.count(*) FILTER (WHERE wait_event_type = 'Lock') > 0)
FROM pg_catalog.pg_stat_get_activity(NULL) WHERE xact_start IS NOT NULL AND pg_catalog.pg_has_role(usesysid, 'USAGE')
  AND datid = (SELECT oid FROM pg_catalog.pg_database WHERE datname = coalesce($2::pg_catalog.name, pg_catalog.current_database()))`

// EndStuckFlushes ends this role's flushes whose nodes have stopped in the middle of them.
// It returns how many there were, and whether a backend of the role waits for a lock. A node that resumes learns the true
// outcome, or that it is uncertain.
func (b *Backend) EndStuckFlushes() (ended int, waiting bool) {
	var found []byte
	p := &b.program
	p.beginLookUp()
	p.set("search_path", []byte(backend.OwnPath))
	p.set("role", []byte("none")) // only the login may signal its backends
	p.query(b.constant(EndStuckSQL, pgtype.TextOID, pgtype.TextOID), keepValue(step{}, &found), []byte(StuckAfter.String()), nil)
	if p.runHarmless() != nil {
		return 0, b.lost // without the right, rows wait on
	}
	_, _ = fmt.Sscan(string(found), &ended, &waiting) // it has that form
	return ended, waiting
}
