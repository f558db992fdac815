package merge

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/merge/batch"
	"github.com/pgcarpool/pgcarpool/internal/prefetch"
)

// noteFootprint comes before the row parks, after which its client may not look at it.
func (c *Client) noteFootprint() {
	r := &c.row
	c.toFinish = [...]prefetch.Span{prefetch.Slice(r.Cells), prefetch.Slice(r.Reply), prefetch.Slice(r.Sequences), prefetch.Slice(c.result.Sequences)}
}

// Footprint adds the memory of the client's next call: Finish if it has a statement, or else Start.
func (c *Client) Footprint(l *prefetch.List) {
	if l.Add(prefetch.Of(c)); c.request != nil {
		l.Add(c.toFinish[:]...)
	} else {
		r := &c.row
		l.Add(prefetch.Slice(r.Cells), prefetch.Slice(r.arena), prefetch.Slice(r.Keys), prefetch.Slice(r.Echoes))
	}
}

// prefetchBatch comes ahead of a flush. Each pass follows the pointers that the last has loaded.
func prefetchBatch(entries []batch.Entry[*row]) {
	for _, e := range entries {
		prefetch.Load(prefetch.Of(e.Row))
	}
	for _, e := range entries {
		r := e.Row
		prefetch.Load(prefetch.Slice(r.Cells), prefetch.Slice(r.Keys), prefetch.Slice(r.Echoes), prefetch.Slice(r.Reply), prefetch.Slice(r.Sequences))
	}
	for _, e := range entries {
		for _, cell := range e.Row.Cells {
			prefetch.Load(prefetch.Slice(slices.Clip(cell.Bytes)))
		}
	}
}

// prefetchBells comes ahead of giveBack.
func prefetchBells(rows []*row) {
	for _, r := range rows {
		prefetch.Load(prefetch.Of(&r.waiter.bell), prefetch.Of(&r.returned))
	}
}
