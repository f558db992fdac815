package flush

import (
	"cmp"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/merge/batch"
	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
)

// Encoding is a way in which rows reach the server.
type Encoding uint8

// The encodings, the cheapest for a row first.
const (
	Copy Encoding = iota
	Arrays
	Own
	Encodings
)

func (e Encoding) String() string { return [Encodings]string{"copy", "arrays", "own"}[e] }

// The fewest rows that repay an encoding's fixed cost, and a second round trip.
const (
	minArrayRows = 3
	minCopyRows  = 8
	minTripRows  = 16
)

// piece is a run of the flush's rows that go in one encoding and, but for Own, in one statement.
type piece struct {
	first, end int
	encoding   Encoding
}

// shaped is a shape with rows in the flush.
type shaped struct {
	*Shape
	rows, copyable int // that could share a statement, and a COPY
	// Its guards that are on run either before the rows are sent, or in their statement.
	on, early, inline plan.Guards
	locked            bool
	probes            bool // GuardUnique stands in for GuardKeys
}

func (p *program) shaped(s *Shape) *shaped {
	for i := range p.shapes {
		if p.shapes[i].Shape == s {
			return &p.shapes[i]
		}
	}
	p.shapes = append(p.shapes, shaped{Shape: s})
	p.addTable(s.Table)
	return &p.shapes[len(p.shapes)-1]
}

func (p *program) addTable(t *Table) {
	if !slices.Contains(p.tables, t) {
		p.tables = append(p.tables, t)
	}
}

// arrange decides on the guards and the round trips, puts the rows in order and cuts them into pieces.
func (p *program) arrange(job *Job) {
	p.job, p.rows, p.shapes, p.tables, p.sent = job, job.Rows, p.shapes[:0], p.tables[:0], [Encodings]int{}
	for _, r := range p.rows {
		r.reset(Stored)
		if s := p.shaped(r.Form.Shape); !r.ownOnly {
			if s.rows++; r.copyable {
				s.copyable++
			}
		}
	}
	early, claims := 0, job.Claims
	for i := range p.shapes {
		s := &p.shapes[i]
		s.Guards.rows.Add(int64(s.rows))
		if s.chooseGuards(job, &claims); s.early != 0 || s.copyable > 0 {
			early += s.rows
		}
	}
	if p.twoTrips = early >= minTripRows || job.Careful && early > 0; !p.twoTrips {
		for i := range p.shapes {
			p.shapes[i].guardInline()
		}
	}
	for _, r := range p.rows {
		switch s := p.shaped(r.Form.Shape); {
		case job.Careful || r.ownOnly:
			r.encoding = Own
		case r.copyable && s.copyable > 0:
			r.encoding = Copy
		case s.refuses(Arrays, job.Now):
			r.encoding = Own
		default:
			r.encoding = Arrays
		}
	}
	slices.SortStableFunc(p.rows, compareRows)
	p.separateRepeats()
	p.cut()
}

// chooseGuards supposes that there will be two round trips. It leaves copyable at zero unless those rows should be copied.
func (s *shaped) chooseGuards(job *Job, claims *int) {
	on := s.Guards.On()
	s.on = on
	s.early, s.inline = on&plan.Conditional, on&plan.GuardUnique
	if !job.Near || s.rows < minCopyRows {
		s.guardInline()
		return
	}
	if needed := s.rows * len(s.Plan.Keys); s.early&plan.GuardKeys != 0 && needed > *claims {
		s.early, s.inline, s.probes = s.early&^plan.GuardKeys, s.inline|plan.GuardUnique, true
	} else if s.early&plan.GuardKeys != 0 {
		*claims -= needed
	}
	if job.Careful || s.copyable < minCopyRows || s.inline != 0 || s.refuses(Copy, job.Now) {
		s.copyable = 0
	}
	if s.copyable == 0 && s.early&plan.GuardKeys == 0 && !job.Careful { // the statement can guard itself as cheaply
		s.guardInline()
	}
}

// guardInline does without a second round trip. Claims need one, so ON CONFLICT finds the duplicates.
func (s *shaped) guardInline() {
	if s.early&plan.GuardKeys != 0 {
		s.inline, s.probes = s.inline|plan.GuardUnique, true
	}
	s.early, s.inline, s.copyable = 0, s.inline|s.early&^plan.GuardKeys, 0
}

// compareRows makes all flushes take their locks in one order: by table, and then by key. Rows with no
// conflict clause seldom meet another's key, so for them it matters more that those of a piece are together.
func compareRows(a, b *Row) int {
	x, y := a.Form.Shape, b.Form.Shape
	if x != y {
		if c := cmp.Or(cmp.Compare(x.Plan.Table.OID, y.Plan.Table.OID), cmp.Compare(x.Plan.Conflict, y.Plan.Conflict)); c != 0 {
			return c
		}
	}
	if x.Plan.Conflict == plan.DoUpdate && a.Key() != b.Key() {
		return cmp.Compare(a.Key(), b.Key())
	}
	switch {
	case x != y:
		return cmp.Compare(x.id, y.id)
	case a.encoding != b.encoding:
		return cmp.Compare(a.encoding, b.encoding)
	case x.Plan.ZonedLater && a.zone() != b.zone():
		return cmp.Compare(a.zone(), b.zone())
	}
	return cmp.Compare(a.Key(), b.Key())
}

// separateRepeats puts an upsert's rows in rounds, since one statement may not touch a key twice.
func (p *program) separateRepeats() {
	p.repeats = 0
	var end int
	for first := 0; first < len(p.rows); first = end {
		head := p.rows[first].Form.Shape.Plan
		for end = first + 1; end < len(p.rows); end++ {
			if next := p.rows[end].Form.Shape.Plan; next.Table.OID != head.Table.OID || next.Conflict != head.Conflict {
				break
			}
		}
		if head.Conflict != plan.DoUpdate {
			continue
		}
		rows := p.rows[first:end]
		for i, r := range rows[1:] {
			if r.Form.Shape.Plan.OncePerKey && sameKey(rows[i], r) {
				r.Fate = TurnedAway
			}
		}
		p.repeats = max(p.repeats, batch.Rounds(rows, sameKey))
	}
	p.leaveOut()
}

func sameKey(a, b *Row) bool { return a.Key() == b.Key() && a.Key() != 0 }

// leaveOut moves the rows that will not be sent behind the others.
func (p *program) leaveOut() {
	kept, left := p.rows[:0], p.spare[:0]
	for _, r := range p.rows {
		if r.Fate == Stored {
			kept = append(kept, r)
		} else {
			left = append(left, r)
		}
	}
	copy(p.rows[len(kept):], left)
	clear(left)
	p.rows, p.spare = kept, left
}

// cut gives each row its place, and makes a piece of each run of like rows.
func (p *program) cut() {
	p.pieces = p.pieces[:0]
	for i, r := range p.rows {
		if r.place = i; i == 0 || !joins(p.rows[i-1], r) {
			p.pieces = append(p.pieces, piece{first: i, encoding: r.encoding})
		}
		p.pieces[len(p.pieces)-1].end = i + 1
	}
	for i := range p.pieces {
		if piece := &p.pieces[i]; piece.encoding == Arrays && piece.end-piece.first < minArrayRows {
			piece.encoding = Own
		}
	}
}

func joins(last, next *Row) bool {
	s := next.Form.Shape
	switch {
	case last.Form.Shape != s || last.encoding != next.encoding:
		return false
	case next.encoding != Arrays:
		return true
	}
	newRound := s.Plan.Conflict == plan.DoUpdate && next.Key() != 0 && next.Key() <= last.Key()
	return !newRound && (!s.Plan.ZonedLater || last.zone() == next.zone())
}
