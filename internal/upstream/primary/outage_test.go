package primary_test

import (
	"errors"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
)

func TestOutageAllowsOneOwnDialAtATimeEverMoreSlowly(t *testing.T) {
	var o primary.Outage
	now, cause := time.Now(), errors.New("refused")
	if !o.AllowsDial(false, false, now) {
		t.Fatal("no dial is allowed without an outage")
	}
	for n := range 10 {
		pause := min(primary.FirstBackoff<<n, primary.LastBackoff)
		if news := o.Extend(cause, 100, now); news != (n == 0) {
			t.Errorf("failure %d: news is %t", n, news)
		}
		early := now.Add(pause/2 - 1)
		if now = now.Add(pause); o.AllowsDial(true, true, early) || !o.AllowsDial(true, true, now) || o.AllowsDial(false, true, now) {
			t.Errorf("failure %d: the pause is not from half of %s to all of it, or a client may dial", n, pause)
		}
		if o.NoteDial(); o.AllowsDial(true, true, now) {
			t.Errorf("failure %d: a second dial is allowed", n)
		}
	}
}

func TestFewNodesAskOftenWhileAnOutageIsYoung(t *testing.T) {
	var o primary.Outage
	began, cause := time.Now(), errors.New("refused")
	for range 10 {
		o.Extend(cause, 3, began)
	}
	for age, pause := range map[time.Duration]time.Duration{
		3 * time.Second: primary.RecoveryInterval, 15 * time.Second: time.Second / 2, time.Hour: primary.LastBackoff,
	} {
		now := began.Add(age)
		if o.Extend(cause, 3, now); o.AllowsDial(true, true, now.Add(pause/2-1)) || !o.AllowsDial(true, true, now.Add(pause)) {
			t.Errorf("after %s the pause is not from half of %s to all of it", age, pause)
		}
	}
}
