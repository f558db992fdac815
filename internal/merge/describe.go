package merge

import (
	"errors"
	"slices"
	"time"

	"pgcarpool/internal/merge/flush"
	"pgcarpool/internal/pg/wire"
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
	e := c.engine
	c.waiter.begin(e.now(), describeWait, 0)
	c.row.lockTimeout = 0
	for {
		t, err := c.findTemplate(&Request{SQL: sql, Params: declared, Bind: &noParams})
		if err != nil || e.switches.offByName(t.form.table) {
			return nil
		}
		t, v, _ := c.choose(t)
		if v == nil || v.shape == nil || v.borrowed || v.literalsParsed || e.switches.off(v.plan.Table) {
			return nil
		}
		if v.shape.table.Verified() > max(e.now()-describeFresh, e.schemaChanged.load()) {
			return v.description
		}
		check := e.verify(t.key.scope.Value(), v.shape.table)
		switch {
		case c.waiter.wait(check.done, nil) != nil, check.err != nil && !errors.Is(check.err, flush.ErrStale):
			return nil
		case check.err == nil && check.began > e.schemaChanged.load():
			return v.description
		}
	}
}

// sameResult compares what the server compares before it reuses a prepared statement.
func sameResult(a, b []wire.Field) bool {
	return slices.EqualFunc(a, b, func(a, b wire.Field) bool {
		return a.Name == b.Name && a.Type == b.Type && a.Modifier == b.Modifier
	})
}
