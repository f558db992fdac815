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
	p.claimed[n].loseClaim()
	return nil
}

func (r *Row) loseClaim() {
	r.Fate, r.Guard = Contested, 0
	r.Form.Shape.Guards.noteRace()
}

// expectsRivals reports whether the keys that are probed for should be claimed too.
func (s *Shape) expectsRivals() bool {
	return s.Guards.hasRaces() || !s.Table.isCrowded() || s.Plan.Conflict != plan.NoClause
}

// Claims returns how many the row is likely to need. now is in Unix nanoseconds.
func (r *Row) Claims(now int64) int {
	s := r.Form.Shape
	probes := s.Guards.IsOn(plan.GuardKeys) || s.Plan.Conflict != plan.NoClause && s.newKeys.mayProbe(s)
	if probes && (s.expectsRivals() || r.unit != nil || isTrialOfClaims(now)) || r.awaitsClaims(now) {
		return s.Guards.repeatedKeys().Count(len(r.Keys))
	}
	return 0
}

// A statement over arrays can make its own claims, one for each row. ON CONFLICT then finds a stored key, and never waits for another
// flush's. That wait would be for a commit, so the claims pay where the server is far. They also keep it from failing a flush with a prelude.

// isTrialOfClaims picks the seconds in which all nodes make such claims in any case. Without them a race shows only as a wait.
func isTrialOfClaims(now int64) bool { return now/int64(time.Second)%16 == 0 }

// chooseInlineClaims is for a flush without a prelude.
func (s *shaped) chooseInlineClaims(job *Job) {
	now := time.Now().UnixNano()
	pays := !job.Near && (s.claims || isTrialOfClaims(now)) && s.Table.isCrowded() || now < s.Table.claimingTill().Load()
	s.claimsInline = pays && s.probes && job.Claims >= s.rows && !job.Units && !job.Careful && !s.Plan.OwnOnly
}

// appendClaims appends the array of a Variant's Claims. A row that is sent twice is known by its first key.
func appendClaims(dst []byte, rows []*Row, keys plan.KeySet) []byte {
	dst, mark := value.BeginArray(dst, pgtype.Int8OID)
	for _, r := range rows {
		var claim uint64
		for i := 0; i < len(r.Keys) && claim == 0; i++ {
			if keys.Has(i) {
				claim = r.Keys[i]
			}
		}
		if claim == 0 {
			dst = appendInt32(dst, -1)
		} else {
			dst = binary.BigEndian.AppendUint64(appendInt32(dst, 8), claim)
		}
	}
	return value.EndArray(dst, mark, len(rows))
}

// Any other statement without a prelude cannot leave out a row whose key another flush has claimed, and would roll that one
// back by storing it. So while a table's flushes make claims, its transaction waits for its own.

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
		if s := &p.shapes[i]; (s.early&plan.GuardKeys != 0 && s.claims || s.claimsInline && !p.job.Near) && s.Table.isCrowded() {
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
		for i, key := range r.Keys {
			if key != 0 && r.awaitsClaims(now) && r.Form.Shape.Guards.repeatedKeys().Has(i) {
				keys = append(keys, key)
			}
		}
	}
	if len(keys) == 0 {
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

// awaitOtherClaims is awaitClaims for the rows of a flush whose statements make none.
func (p *program) awaitOtherClaims() {
	rows := p.spare[:0]
	for _, piece := range p.pieces {
		if piece.encoding != Arrays || !p.shaped(p.rows[piece.first].Form.Shape).claimsInline {
			rows = append(rows, p.rows[piece.first:piece.end]...)
		}
	}
	p.awaitClaims(rows...)
	clear(rows)
	p.spare = rows
}

// giveUpClaims follows a failure of that wait. The claim may be a paused node's.
func giveUpClaims(rows ...*Row) {
	for _, r := range rows {
		r.claimedInVain = true
	}
}
