package merge

import (
	"errors"
	"slices"
	"time"

	"pgcarpool/internal/flush"
	"pgcarpool/internal/wire"
)

const (
	// A description may be given out for this long after its table was last checked.
	describeFresh = 100 * time.Millisecond
	// Describe cannot be cancelled, so it soon leaves the waiting to the server.
	describeWait = time.Second
)

// Describe returns the description of sql if it is an insert that merges, or else nil.
func (c *Client) Describe(sql []byte, declared []uint32) *Description {
	defer c.release()
	c.waiter.begin(c.engine.now(), describeWait, 0)
	for {
		found, err := c.findTemplate(&Request{SQL: sql, Params: declared, Bind: &noParams})
		if err != nil {
			return nil
		}
		t, stop := c.verdict(found)
		if stop != nil || t == nil || t.shape == nil || t.literalsParsed || c.engine.switches.off(t.plan.Table) {
			return nil
		}
		switch c.confirm(found, t) {
		case Committed:
			return t.description
		case replan:
		default:
			return nil
		}
	}
}

// confirm makes sure that t's description still holds for found's scope.
// The outcome is Committed if it does, and replan if it is worth asking again.
func (c *Client) confirm(found, t *template) Outcome {
	e, table := c.engine, t.shape.table
	recent := max(e.now()-describeFresh, e.schemaChanged.load())
	if t.isShared() {
		if found.described.load() > recent {
			return Committed
		}
		c.row.arrived, c.row.bytes, c.row.Cells, c.row.parseOnly = c.waiter.began, 0, c.row.Cells[:0], true
		c.merge(t, &c.mixer.line)
		if c.collect(); c.result.Outcome == Committed {
			found.described.store(c.waiter.began)
		}
		return c.result.Outcome
	}
	if table.verified.load() > recent {
		return Committed
	}
	check := e.verify(c.scope.Value(), table)
	switch {
	case c.waiter.wait(check.done) != nil, check.err != nil && !errors.Is(check.err, flush.ErrStale):
		return Pass
	case check.err == nil && check.began > e.schemaChanged.load():
		return Committed
	}
	return replan
}

// sameResult compares what the server compares before it reuses a prepared statement.
func sameResult(a, b []wire.Field) bool {
	return slices.EqualFunc(a, b, func(a, b wire.Field) bool {
		return a.Name == b.Name && a.Type == b.Type && a.Modifier == b.Modifier
	})
}
