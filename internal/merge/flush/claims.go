package flush

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
	"github.com/pgcarpool/pgcarpool/internal/merge/value"
)

// claimStatement tries an advisory lock on each hash, and returns the number of each that it could not have. A probe
// that follows has a later snapshot, so it sees the key of any flush that had the lock before. No flush of any node then
// aborts or waits for another's key. It also turns sorting off, on which the probes count.
var claimStatement = Statement{
	SQL: `SELECT n FROM (SELECT pg_catalog.unnest($1) AS hash, pg_catalog.generate_series(0, pg_catalog.cardinality($1) OPERATOR(pg_catalog.-) 1) AS n OFFSET 0) AS claims
WHERE (SELECT pg_catalog.set_config('enable_sort', 'off', true) IS NOT NULL) AND NOT pg_catalog.pg_try_advisory_xact_lock(hash)`,
	Params: []uint32{pgtype.Int8ArrayOID},
}

// claim queues the claims of all shapes that probe for keys. A lock does not keep out the flush's own rows, so it does.
func (p *program) claim() {
	p.claimed = p.claimed[:0]
	clear(p.seen)
	hashes, mark := value.BeginArray(p.scratch[:0], pgtype.Int8OID)
	var s *shaped
	for _, r := range p.rows {
		if s == nil || s.Shape != r.Form.Shape {
			s = p.shaped(r.Form.Shape)
		}
		for i, key := range r.Keys {
			if key == 0 || r.ownOnly || s.early&plan.GuardKeys == 0 || !s.keys.Has(i) {
				continue
			}
			if _, repeated := p.seen[key]; repeated {
				if s.Plan.Conflict == plan.NoClause {
					r.Fate = Contested
				}
				continue
			}
			if p.seen[key] = struct{}{}; s.claims {
				p.claimed, hashes = append(p.claimed, r), binary.BigEndian.AppendUint64(appendInt32(hashes, 8), key)
			}
		}
	}
	if p.scratch = value.EndArray(hashes, mark, len(p.claimed)); len(p.seen) > 0 {
		p.query(&claimStatement, step{role: forGuard, end: len(p.rows), guards: plan.GuardKeys, encoding: Copy, onRow: readLostClaim}, p.scratch[4:])
	}
}

func readLostClaim(p *program, _ *step) error {
	n, ok := int32At(p.values, 0)
	if !ok || n < 0 || n >= len(p.claimed) {
		return errMismatch
	}
	p.claimed[n].Fate = Contested
	p.claimed[n].Form.Shape.Guards.noteRace()
	return nil
}

// A transaction without a prelude cannot leave out a row whose key another flush has claimed, and would roll that one
// back by storing it. So while a table's flushes make claims, such a transaction waits for its own.

// claiming says until when they do, whatever their shapes: in Unix nanoseconds, since each engine has a clock of its own.
// Tables that share a place in it only wait for claims needlessly.
var claiming [1 << 10]atomic.Int64

// claimingLasts is for how long after a flush with claims there are likely to be others.
const claimingLasts = 250 * time.Millisecond

var errClaimed = errors.New("another flush keeps a key")

func (t *Table) claimingTill() *atomic.Int64 { return &claiming[int(t.facts.OID)%len(claiming)] }

// noteClaims follows a commit.
func (p *program) noteClaims() {
	for i := range p.shapes {
		if s := &p.shapes[i]; s.early&plan.GuardKeys != 0 && s.claims && s.Table.isCrowded() {
			s.Table.claimingTill().Store(time.Now().Add(claimingLasts).UnixNano())
		}
	}
}

func (r *Row) awaitsClaims(now int64) bool {
	return !r.claimedInVain && now < r.table().claimingTill().Load() && r.Form.Shape.Plan.Conflict != plan.DoUpdate
}

// FollowsRival reports whether a Contested row should run alone at once. It is likely a duplicate, which another flush could only turn away.
func (r *Row) FollowsRival() bool {
	return r.Fate == Contested && r.unit == nil && r.Form.Shape.Plan.Conflict == plan.NoClause && r.RunsAlone() && r.awaitsClaims(time.Now().UnixNano())
}

var awaitStatement = Statement{
	SQL:    "SELECT FROM (SELECT pg_catalog.unnest($1) AS hash OFFSET 0) AS claims WHERE pg_catalog.pg_advisory_xact_lock(hash) IS NULL",
	Params: []uint32{pgtype.Int8ArrayOID}, light: true,
}

// awaitClaims queues the wait for those of the rows that need it. All wait in one order, and before they have stored anything.
func (p *program) awaitClaims(rows ...*Row) {
	var keys []uint64
	now := time.Now().UnixNano()
	for _, r := range rows {
		if r.awaitsClaims(now) {
			keys = append(keys, r.Keys...)
		}
	}
	if keys = slices.DeleteFunc(keys, func(key uint64) bool { return key == 0 }); len(keys) == 0 {
		return
	}
	slices.Sort(keys)
	hashes, mark := value.BeginArray(p.scratch[:0], pgtype.Int8OID)
	for _, key := range keys {
		hashes = binary.BigEndian.AppendUint64(appendInt32(hashes, 8), key)
	}
	p.scratch = value.EndArray(hashes, mark, len(keys))
	p.query(&awaitStatement, step{role: forClaims}, p.scratch[4:])
}

// giveUpClaims follows a failure of that wait. The claim may be a paused node's.
func giveUpClaims(rows ...*Row) {
	for _, r := range rows {
		r.claimedInVain = true
	}
}
