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
		t, err := c.findTemplate(&statement{scope: c.scope, sql: sql, declared: declared, prepared: true})
		if err != nil || !t.use(c.waiter.began) || c.await(t) != nil {
			return nil
		}
		if t.shape == nil || t.literalsParsed || c.engine.switches.off(t.plan.Table) {
			return nil
		}
		table := t.shape.table
		if table.verified.load() > max(c.engine.now()-describeFresh, c.engine.schemaChanged.load()) {
			return t.description
		}
		check := c.engine.verify(c.scope.Value(), table)
		if c.waiter.wait(check.done) != nil {
			return nil
		}
		switch {
		case errors.Is(check.err, flush.ErrStale): // the form is planned again
		case check.err != nil:
			return nil
		case check.began > c.engine.schemaChanged.load():
			return t.description
		}
	}
}

// sameResult compares what the server compares before it reuses a prepared statement.
func sameResult(a, b []wire.Field) bool {
	return slices.EqualFunc(a, b, func(a, b wire.Field) bool {
		return a.Name == b.Name && a.Type == b.Type && a.Modifier == b.Modifier
	})
}
