package merge

import (
	"sync/atomic"

	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
)

// A slot costs each row a little, so a table's plans are padded only with columns that keep dividing its flushes; see plan/padding.go.

// divisionsToPad is how often that must have happened.
const divisionsToPad = 32

// padding is what all versions and scopes of a table know of that. It is safe for concurrent use.
type padding struct {
	divisions atomic.Int64
	padded    atomic.Uint64
}

func (p *padding) columns() plan.Columns {
	if p == nil {
		return 0
	}
	return plan.Columns(p.padded.Load())
}

// paddingOf returns nil if the table has had no plan.
func (c *cache) paddingOf(r relation) *padding {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.paddings[r]
}

// addPadding returns a table's, which it makes if need be. It needs c.mu.
func (c *cache) addPadding(r relation) *padding {
	if c.paddings[r] == nil {
		c.paddings[r] = new(padding)
	}
	return c.paddings[r]
}

// noteDivisions takes the rows of a flush, in their order.
func noteDivisions(rows []*row) {
	for i := 1; i < len(rows); i++ {
		a, b := rows[i-1], rows[i]
		if a.shape == b.shape || a.shape.table != b.shape.table {
			continue
		}
		lacking := a.binding.Given&b.binding.Omitted | b.binding.Given&a.binding.Omitted
		if p := a.shape.table.padding; lacking != 0 && p != nil && p.divisions.Add(1) >= divisionsToPad {
			p.padded.Or(uint64(lacking))
		}
	}
}

// lacksPadding reports whether v omits a column that has been padded since its study.
func (v *verdict) lacksPadding() bool {
	return v.shape != nil && !v.borrowed && v.shape.table.padding.columns()&v.binding.Omitted != 0
}
