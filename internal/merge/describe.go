package merge

import (
	"errors"
	"slices"

	"pgcarpool/internal/merge/flush"
	"pgcarpool/internal/pg/wire"
)

// Describe returns the description of sql if it is an insert that merges, or else nil. Its client will be held to it,
// so it rests on a check of the table that began after the call. Clients that ask together share one.
func (c *Client) Describe(sql []byte, declared []uint32) *Description {
	defer c.release()
	e := c.engine
	asked := e.now()
	c.waiter.begin(asked, e.config.Limits.StudyWait) // it cannot be cancelled, so it soon leaves the waiting to the server
	for {
		t, err := c.findTemplate(&Request{SQL: sql, Params: declared, Bind: &noParams})
		if err != nil || e.switches.offByName(t.form.table) {
			return nil
		}
		t, v, _ := c.choose(t)
		if v == nil || v.shape == nil || v.borrowed || v.literalsParsed || e.switches.off(v.plan.Table) {
			return nil
		}
		if v.shape.table.Verified() >= asked {
			return v.description
		}
		check := e.verify(t.key.scope.Value(), v.shape.table)
		switch {
		case c.waiter.wait(check.done, nil) != nil, check.err != nil && !errors.Is(check.err, flush.ErrStale):
			return nil
		case check.err == nil && check.began >= asked:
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
