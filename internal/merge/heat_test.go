package merge

import (
	"testing"
	"time"
)

func TestOnlyHotFormsMergeInACrowd(t *testing.T) {
	var (
		c     = crowd{limit: crowdForms}
		forms [crowdForms + 1]heat
		now   = time.Minute
	)
	for i := range forms {
		if got, want := forms[i].use(&c, now), i < crowdForms; got != want {
			t.Fatalf("form %d: worth merging is %v", i, got)
		}
	}
	hot, rare := &forms[0], &forms[1]
	for range hotRows {
		hot.use(&c, now)
	}
	for _, at := range []time.Duration{now, now + heatWindow} {
		if !hot.use(&c, at) || rare.use(&c, at) {
			t.Fatalf("at %v: want only the hot form to merge", at)
		}
	}
	if !rare.use(&c, now+3*heatWindow) {
		t.Fatal("a rare form must merge again once the crowd has gone")
	}
}
