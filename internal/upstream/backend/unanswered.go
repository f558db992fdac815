package backend

import (
	"context"
	"io"
)

// Unanswered is a login that the primary has not finished within connect-timeout. Mostly its process waits for the
// lock on a catalog or a database, and then it stays until it gets that, whatever becomes of its socket.
type Unanswered struct{ conn *Conn }

func (u *Unanswered) Error() string {
	return u.conn.Address + ": no answer within connect-timeout"
}

// Await gives the login up, and returns when its process has ended, or with ctx.
func (u *Unanswered) Await(ctx context.Context) {
	defer u.conn.Close()
	u.conn.CloseWrite()
	_ = u.conn.within(ctx, func() error { // any end will do
		_, err := io.Copy(io.Discard, u.conn.raw)
		return err
	})
}

// Abandon gives the login up at once.
func (u *Unanswered) Abandon() { u.conn.Close() }
