package interrupt

import (
	"context"
	"errors"
	"testing"
	"time"
)

// A cancel may come after a request has been read and before it waits, at a pause's gate for one.
func TestCancelEndsAWaitThatBeginsAfterIt(t *testing.T) {
	for _, timeout := range []time.Duration{0, time.Hour} {
		s := &Signals{Parent: t.Context()}
		s.Interrupt(func() {}, nil)
		ctx, stop := s.Patience(timeout)
		if !errors.Is(ctx.Err(), context.Canceled) {
			t.Errorf("with a timeout of %v, the wait of a cancelled request has ended with %v", timeout, ctx.Err())
		}
		stop()

		s.BeginRequest()
		if ctx, stop = s.Patience(timeout); ctx.Err() != nil {
			t.Errorf("with a timeout of %v, the next request's wait has ended: %v", timeout, ctx.Err())
		}
		stop()
	}
}

// The session reads and answers a request just after a cancel has found that unread.
func TestCancelOfAnAnsweredRequestSparesTheNext(t *testing.T) {
	s, answered := &Signals{}, make(chan struct{})
	s.NoteCancel(func() bool {
		go func() {
			s.Answered(false)
			close(answered)
		}()
		select {
		case <-answered:
		case <-time.After(50 * time.Millisecond): // the answer waits for the cancel
		}
		return true
	})
	s.Interrupt(func() {}, nil)
	<-answered
	if s.BeginRequest(); s.Cancelled() {
		t.Error("the next request is cancelled")
	}
}
