package backend

import (
	"context"
	"slices"
)

// SendPrepared is the first half of QueryPrepared for a statement that c Keeps, and may run ahead of the second. A failure shows in Receive.
func (c *Conn) SendPrepared(sql string, args ...string) {
	_ = c.Write(execution(nil, preparedName(slices.Index(c.prepared, sql)), args))
}

// Keeps reports whether QueryPrepared has prepared a statement.
func (c *Conn) Keeps(sql string) bool { return slices.Contains(c.prepared, sql) }

// Receive returns the answer to the oldest such query.
func (c *Conn) Receive(ctx context.Context) (rows [][]string, err error) {
	defer context.AfterFunc(ctx, c.Close)()
	return c.readRows()
}
