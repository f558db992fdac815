package session

import (
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/session/sqlerr"
)

// A cancel may come after a request has been read and before it waits, at a pause's gate for one.
func TestCancelEndsAWaitThatBeginsAfterIt(t *testing.T) {
	for _, timeout := range []time.Duration{0, time.Hour} {
		s := &session{ctx: t.Context()}
		s.cancelled.Store(true)
		ctx, stop := s.patience(timeout)
		if ctx.Err() == nil {
			t.Errorf("with a timeout of %v, the wait of a cancelled request goes on", timeout)
		} else if got, want := waitError(ctx, ctx.Err()), sqlerr.Cancelled(); got.Message != want.Message {
			t.Errorf("with a timeout of %v: got %v, want %v", timeout, got, want)
		}
		stop()

		s.cancelled.Store(false)
		if ctx, stop = s.patience(timeout); ctx.Err() != nil {
			t.Errorf("with a timeout of %v, the next request's wait has ended: %v", timeout, ctx.Err())
		}
		stop()
	}
}
