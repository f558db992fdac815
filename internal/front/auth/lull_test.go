package auth

import (
	"context"
	"errors"
	"io"
	"runtime"
	"sync"
	"testing"
	"time"
)

func stormingPace(t *testing.T) pace {
	p, err := newPace()
	if err != nil {
		t.Fatal(err)
	}
	for range cap(p.tickets) {
		p.tickets <- struct{}{}
	}
	return p
}

func TestALullNeverFillsItsPipe(t *testing.T) {
	l := <-stormingPace(t).lulls
	for range 100 {
		l.await()
	}
	l.out.Close()
	_ = l.in.SetReadDeadline(time.Time{})
	if left, err := io.ReadAll(l.in); len(left) > 0 || err != nil {
		t.Errorf("%d bytes are left, and error %v", len(left), err)
	}
}

func TestLoginsGoOnWhileNoCoreIsIdle(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	p := stormingPace(t)
	ctx, stop := context.WithCancel(t.Context())
	var busy sync.WaitGroup
	defer busy.Wait()
	defer stop()
	busy.Go(func() {
		for ctx.Err() == nil {
			runtime.Gosched()
		}
	})
	for range 10 {
		if err := p.giveWay(ctx); err != nil {
			t.Fatal(err)
		}
	}
	<-p.lulls
	if stop(); !errors.Is(p.giveWay(ctx), context.Canceled) {
		t.Error("a login went on out of its turn")
	}
}
