package merge

import (
	"bytes"
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"pgcarpool/internal/batch"
	"pgcarpool/internal/flush"
	"pgcarpool/internal/plan"
	"pgcarpool/internal/sqltext"
	"pgcarpool/internal/value"
	"pgcarpool/internal/wire"
)

// row is a client's current row. Only its owner touches it, except for abandoned.
// A flight gives it back by setting outcome, then returned, and ringing the bell.
type row struct {
	flush.Row // the cells borrow from the client's request and from scratch
	scratch   []value.Scratch
	shape     *shape
	binding   *plan.Binding
	bytes     int
	screened  bool
	setbacks  int // see maxSetbacks

	// In a mixed batch; see flush.Item.
	params    []value.Cell
	formats   wire.Formats
	parseOnly bool

	arrived     time.Duration
	pause       time.Duration // that its client usually makes between inserts
	lockTimeout time.Duration

	abandoned atomic.Bool // the client wants it back; do not send it again
	outcome   Outcome
	returned  atomic.Bool
	// batch is how many rows left the queue with it.
	batch int
	bell  *bell // the client's; it never changes
}

// parameters are a statement's bound values, followed by its lifted literals.
type parameters struct {
	bind     *wire.Bind
	literals []sqltext.Literal
}

func (p parameters) at(i int) ([]byte, wire.Format) {
	if n := len(p.bind.Params); i >= n {
		return p.literals[i-n].Value, wire.Text
	}
	return p.bind.Params[i], p.bind.ParamFormats.At(i)
}

func (p parameters) equal(pairs [][2]int) bool {
	for _, pair := range pairs {
		a, aFormat := p.at(pair[0])
		b, bFormat := p.at(pair[1])
		if (a == nil) != (b == nil) || a != nil && (aFormat != bFormat || !bytes.Equal(a, b)) {
			return false
		}
	}
	return true
}

// fill makes the row's cells, and reports whether it may join a batch.
func (r *row) fill(binding *plan.Binding, params parameters) bool {
	n := len(binding.Sources)
	r.Cells = slices.Grow(r.Cells[:0], n)[:n]
	r.scratch = slices.Grow(r.scratch[:0], n)[:n]
	r.binding, r.bytes, r.screened = binding, 0, false
	for i := range binding.Sources {
		source := &binding.Sources[i]
		v, format := params.at(source.Param)
		if source.Textual {
			format = wire.Text
		}
		r.bytes += 4 + len(v) // with its length
		if r.bytes > binding.MaxBytes {
			return false
		}
		cell, ok := source.Codec.Encode(v, format, &r.scratch[i])
		if !ok {
			return false
		}
		r.Cells[i] = cell
	}
	return true
}

// keepOwn adds what a mixed batch needs.
func (r *row) keepOwn(params parameters) {
	r.params, r.formats = r.params[:0], params.bind.ResultFormats
	for i := range len(params.bind.Params) + len(params.literals) {
		v, format := params.at(i)
		r.params = append(r.params, value.Cell{Bytes: v, Format: format})
	}
}

// plausible screens the row's values, once, unless that would take long.
func (r *row) plausible() bool {
	if r.screened || r.isHuge() {
		return true
	}
	for i, cell := range r.Cells {
		if !r.binding.Sources[i].Codec.Plausible(cell) {
			return false
		}
	}
	r.screened = true
	return true
}

// release lets go of the client's request, and of a large reply.
func (r *row) release() {
	r.shape, r.formats, r.parseOnly, r.bytes, r.setbacks = nil, nil, false, 0, 0
	clear(r.params)
	clear(r.Cells)
	if cap(r.Reply) > keepText {
		r.Reply = nil
	}
}

func (r *row) entry() batch.Entry[*row] {
	return batch.Entry[*row]{Row: r, Bytes: r.bytes, Arrived: r.arrived, Pause: r.pause}
}

// compareKeys orders two rows by the given slots. Keys that differ here may
// still be equal to the server, which then fails the statement.
func compareKeys(a, b *row, key []int) int {
	for _, slot := range key {
		x, y := a.Cells[slot], b.Cells[slot]
		if c := cmp.Or(bytes.Compare(x.Bytes, y.Bytes), cmp.Compare(x.Format, y.Format)); c != 0 {
			return c
		}
	}
	return 0
}
