package merge

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/merge/batch"
	"github.com/pgcarpool/pgcarpool/internal/prefetch"
)

// footprint is the memory behind a row's pointers. Its client notes it before the row parks, so that each later owner can prefetch it.
type footprint struct {
	cells   prefetch.Span
	values  [3]prefetch.Span // that the node has made of its request
	longest prefetch.Span    // of all its values, since most borrow from the request
	replies [3]prefetch.Span
}

func (c *Client) noteFootprint() {
	r := &c.row
	var longest []byte
	for _, cell := range r.Cells {
		if len(cell.Bytes) > len(longest) {
			longest = cell.Bytes
		}
	}
	r.footprint = footprint{
		cells: prefetch.Slice(r.Cells), longest: prefetch.Slice(slices.Clip(longest)),
		values:  [...]prefetch.Span{prefetch.Slice(r.arena), prefetch.Slice(r.Keys), prefetch.Slice(r.Echoes)},
		replies: [...]prefetch.Span{prefetch.Slice(r.Reply), prefetch.Slice(r.Sequences), prefetch.Slice(c.result.Sequences)},
	}
}

// Footprint adds the memory of the client's next call: Finish if it has a statement, or else Start.
func (c *Client) Footprint(l *prefetch.List) {
	f := &c.row.footprint
	if l.Add(prefetch.Of(c), f.cells); c.request != nil {
		l.Add(f.replies[:]...)
	} else {
		l.Add(f.values[:]...)
	}
}

// prefetchBatch comes ahead of a flush.
func prefetchBatch(entries []batch.Entry[*row]) {
	for _, e := range entries {
		prefetch.Load(prefetch.Of(e.Row))
	}
	for _, e := range entries {
		f := &e.Row.footprint
		prefetch.Load(f.cells, f.longest, f.values[0], f.values[1], f.values[2], f.replies[0], f.replies[1])
	}
}

// prefetchBells comes ahead of giveBack.
func prefetchBells(rows []*row) {
	for _, r := range rows {
		prefetch.Load(prefetch.Of(&r.waiter), prefetch.Of(&r.returned))
	}
	for _, r := range rows {
		prefetch.Load(prefetch.Of(&r.waiter.bell))
	}
	for _, r := range rows {
		prefetch.Load(r.waiter.bell.kicked)
	}
}
