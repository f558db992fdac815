package flush

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
	"github.com/pgcarpool/pgcarpool/internal/merge/value"
)

// The repeats of a key may become one update; see plan.Fold. The sums must count just the rows that are stored, so no guard
// may turn one away in that statement, nor the key's first row before it. A shape that is to fold has its guards run early.

// mayFold reports whether the flush should make ready to fold the shape's repeats.
func (s *shaped) mayFold(job *Job) bool { return job.HotKeys && s.Plan.Fold != nil }

// setFoldsAside takes rows that are sorted by key, moves those that fold to the end, and returns the others.
func (p *program) setFoldsAside(rows []*Row) []*Row {
	kept, folded := rows[:0], p.spare[:0]
	for _, r := range rows {
		if r.folded = len(kept) > 0 && r.Form.folds && r.repeats(kept[len(kept)-1]) && r.folds() && p.shaped(r.Form.Shape).inline == 0; r.folded {
			folded = append(folded, r)
		} else {
			kept = append(kept, r)
		}
	}
	copy(rows[len(kept):], folded)
	clear(folded)
	p.spare = folded
	return kept
}

// repeats reports whether r is certain to meet the row that other has stored. Equal hashes would not prove that.
func (r *Row) repeats(other *Row) bool {
	differs := func(slot int) bool {
		a, b := r.Cells[slot], other.Cells[slot]
		return a.Format != b.Format || !bytes.Equal(a.Bytes, b.Bytes)
	}
	return sameKey(r, other) && r.Form.Shape == other.Form.Shape && r.styleIn(Arrays) == other.styleIn(Arrays) && !slices.ContainsFunc(r.keySlots(), differs)
}

// folds reports whether the row's values suit its shape's Fold.
func (r *Row) folds() bool {
	fold := r.Form.Shape.Plan.Fold
	for i := range fold.Counters {
		if _, ok := r.step(&fold.Counters[i]); !ok {
			return false
		}
	}
	return r.encoding == Arrays && !slices.ContainsFunc(fold.Required, func(slot int) bool { return r.Cells[slot].Bytes == nil })
}

// step returns what the row adds to a counter, and false if that is NULL, goes the other way or could overflow a sum.
func (r *Row) step(c *plan.Counter) (int64, bool) {
	cell := c.Constant
	if c.Slot >= 0 {
		cell = r.Cells[c.Slot]
	}
	if cell.Bytes == nil {
		return 0, false
	}
	n := value.ReadInteger(cell.Bytes)
	ok := 0 <= n && n <= math.MaxUint32
	if c.Down {
		n = -n
	}
	return n, ok
}

// appendSums appends the array of a Variant that Folds.
func appendSums(dst []byte, rows []*Row) []byte {
	counters := rows[0].Form.Shape.Plan.Fold.Counters
	dst, mark := value.BeginArray(dst, pgtype.Int8OID)
	numbers := make([]int64, 1+len(counters))
	for i, r := range rows {
		last := i == len(rows)-1 || !rows[i+1].repeats(r)
		if last {
			numbers[0] = 1
		}
		for _, n := range numbers {
			dst = binary.BigEndian.AppendUint64(appendInt32(dst, 8), uint64(n))
		}
		for j := range counters {
			step, _ := r.step(&counters[j])
			numbers[1+j] += step
		}
		if last {
			clear(numbers)
		}
	}
	return value.EndArray(dst, mark, len(rows)*len(numbers))
}

// readFolded is readTagged for the last row of a key, and then for each one before it, with the counts that it would have got.
func readFolded(p *program, s *step) error {
	if err := readTagged(p, s); err != nil || p.misfit {
		return err
	}
	tag := &p.values[len(p.values)-1]
	place, _ := strconv.Atoi(string(*tag))
	counters := p.rows[place].Form.Shape.Plan.Fold.Counters
	for ; place > s.first && p.rows[place].repeats(p.rows[place-1]); place-- {
		for i, counter := range s.variant.counters {
			if count := p.values[i]; counter >= 0 && count != nil {
				if !slices.Contains([]int{2, 4, 8}, len(count)) {
					p.misfit = true
					return nil
				}
				step, _ := p.rows[place].step(&counters[counter])
				var earlier [8]byte
				binary.BigEndian.PutUint64(earlier[:], uint64(value.ReadInteger(count)-step))
				copy(count, earlier[8-len(count):])
			}
		}
		*tag = strconv.AppendInt((*tag)[:0], int64(place-1), 10) // which is no longer
		if err := readTagged(p, s); err != nil {
			return err
		}
	}
	return nil
}

// readFoldedTag also makes sure that every row has been accounted for.
func readFoldedTag(p *program, s *step, tag []byte) {
	readArraysTag(p, s, tag)
	p.misfit = p.misfit || slices.ContainsFunc(p.rows[s.first:s.end], func(r *Row) bool { return r.Fate != Stored })
}

// folded counts the rows that were sent so.
func (p *program) folded() (n int) {
	for _, piece := range p.pieces {
		if piece.encoding == Arrays && p.rows[piece.first].folded {
			n += piece.end - piece.first
		}
	}
	return n
}
