package flush

import (
	"bytes"
	"cmp"

	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
)

// Most of a large insert's time goes to cache misses on the way down its indexes. Rows with like values take the same way, so they
// follow each other. Their clients all wait at once, and so may be served in any order.

// spot orders rows ahead of their keys, if they are unlikely to wait for another flush's: those of a COPY, and those that have none.
type spot struct {
	group uint64 // stands for a value that many rows have, such as a status. All flushes write to the same page for that.
	rank  uint64 // for a row without a key, the prefix of a rarer value
}

func (a spot) compare(b spot) int {
	return cmp.Or(cmp.Compare(a.group, b.group), cmp.Compare(a.rank, b.rank))
}

func (s *Shape) hasNoKeys() bool {
	return len(s.Plan.Keys) == 0 && s.Plan.Conflict == plan.NoClause && s.Plan.Code == nil
}

// A slot has few values if one row in so many has that of the row before.
const fewValues = 12

func (p *program) giveSpots(s *shaped) {
	if s.copyable == 0 && !s.hasNoKeys() || !s.Table.isCrowded() {
		return
	}
	grouped, ranked := false, len(s.Plan.Keys) > 0
	for _, slot := range s.Plan.Searched {
		alike, values := p.countAlike(s.Shape, slot)
		few := alike*fewValues >= values
		groups, ranks := !grouped && few && alike+1 < values, !ranked && !few
		if !groups && !ranks {
			continue
		}
		grouped, ranked = grouped || groups, ranked || ranks
		for _, r := range p.rows {
			switch {
			case r.Form.Shape != s.Shape:
			case groups:
				r.spot.group = r.hash(0, []int{slot})
			default:
				r.spot.rank = r.prefix(slot)
			}
		}
	}
}

// countAlike counts a slot's values that are not NULL, and those of them that equal the one before.
func (p *program) countAlike(s *Shape, slot int) (alike, values int) {
	var last []byte
	for _, r := range p.rows {
		if r.Form.Shape != s || r.Cells[slot].Bytes == nil {
			continue
		}
		if values++; last != nil && bytes.Equal(r.Cells[slot].Bytes, last) {
			alike++
		}
		last = r.Cells[slot].Bytes
	}
	return alike, values
}
