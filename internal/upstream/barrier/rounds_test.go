package barrier

import (
	"context"
	"testing"
	"testing/synctest"
)

func TestCallersShareTheRoundThatBeginsAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		finish, rounds := make(chan struct{}), make(chan *round, 10)
		l := lane{run: func(context.Context, *round) error { <-finish; return nil }}
		call := func() { r, _ := l.join(t.Context(), nil, nil); rounds <- r }
		for range 4 {
			go call()
			synctest.Wait()
		}
		finish <- struct{}{}
		if synctest.Wait(); len(rounds) != 1 {
			t.Fatalf("the first round served %d callers, of whom one had come before it began", len(rounds))
		}
		first := <-rounds
		finish <- struct{}{}
		if a, b, c := <-rounds, <-rounds, <-rounds; a == first || a != b || b != c {
			t.Error("the later callers did not share one new round")
		}
	})
}

func TestRoundEndsWithItsLastCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var running context.Context
		gate := make(chan struct{})
		l := lane{run: func(ctx context.Context, _ *round) error {
			if running != nil {
				running = ctx
				<-ctx.Done()
			} else {
				running = ctx
				<-gate
			}
			return nil
		}}
		var leave []context.CancelFunc
		for range 3 {
			ctx, cancel := context.WithCancel(t.Context())
			leave = append(leave, cancel)
			go func() { _, _ = l.join(ctx, nil, nil) }()
			synctest.Wait()
		}
		close(gate)
		for i, cancel := range leave {
			if synctest.Wait(); running.Err() != nil {
				t.Fatalf("the round ended when %d of 3 callers had left", i)
			}
			cancel()
		}
		if synctest.Wait(); running.Err() == nil {
			t.Error("the round outlasts its callers")
		}
	})
}
