package flush

import (
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
	"github.com/pgcarpool/pgcarpool/internal/merge/value"
)

// GuardParents does not look for a parent that it has found before. The foreign key is still checked for every row, so a
// parent that has since been deleted only rolls a flush back. Its shape then forgets them all, and remembers none for a while.

const distrustLasts = 10 * time.Second

// seenParents has the high half of a parent's hash, at the place that the low half gives. All shapes share it.
var seenParents [1 << 20]atomic.Uint32

// parentMemory is a shape's part in that. It is safe for concurrent use.
type parentMemory struct {
	forgotten     atomic.Uint32 // how often
	distrustsTill atomic.Int64
}

func (m *parentMemory) forget(now time.Duration) {
	m.forgotten.Add(1)
	m.distrustsTill.Store(int64(now + distrustLasts))
}

func (s *shaped) mayRecallParents(now time.Duration) bool {
	return s.on&plan.GuardParents != 0 && s.Table.isCrowded() && int64(now) >= s.parents.distrustsTill.Load()
}

// placeOfParent returns where a row's parent is remembered, and as what.
func (s *Shape) placeOfParent(r *Row, slots []int) (*atomic.Uint32, uint32) {
	hash := r.hash(uint32(s.id)<<16+s.parents.forgotten.Load()<<8+uint32(slots[0]), slots)
	return &seenParents[hash%uint64(len(seenParents))], uint32(hash >> 32)
}

// appendKnownParents appends the parameter that goes with plan.Parents.
func (p *program) appendKnownParents(dst []byte, shape *Shape, rows []*Row) []byte {
	recalls := p.shaped(shape).recalls
	dst, begun := value.BeginArray(dst, pgtype.Int4OID)
	for _, r := range rows {
		known := 0
		for i, slots := range shape.Plan.Parents {
			if !recalls || r.Form.Shape != shape {
				break
			}
			if place, mark := shape.placeOfParent(r, slots); place.Load() == mark {
				known |= 1 << i
			}
		}
		dst = appendInt32(appendInt32(dst, 4), known)
	}
	return value.EndArray(dst, begun, len(rows))
}

// rememberParents follows a commit.
func (p *program) rememberParents() {
	for _, piece := range p.pieces {
		s := p.shaped(p.rows[piece.first].Form.Shape)
		if !s.recalls || piece.encoding == Own && s.early&plan.GuardParents == 0 {
			continue
		}
		for _, r := range p.rows[piece.first:piece.end] {
			for _, slots := range s.Plan.Parents {
				if place, mark := s.placeOfParent(r, slots); r.Fate == Stored && place.Load() != mark {
					place.Store(mark)
				}
			}
		}
	}
}
