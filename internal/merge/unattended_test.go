package merge

import (
	"testing"
	"time"
)

type goneSession struct{ absentSession }

func (goneSession) Gone() bool { return true }

func TestRetriesDoNotHideThatAClientHasLeft(t *testing.T) {
	e := &Engine{began: time.Now().Add(-unattended), ctx: t.Context()}
	w := &e.NewClient(goneSession{}).waiter
	w.begin(0, time.Hour)
	if w.restart(e.now(), time.Hour); w.interrupted() != stopGone {
		t.Error("the statement goes on")
	}
}
