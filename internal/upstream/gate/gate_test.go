package gate

import (
	"errors"
	"strings"
	"testing"
	"time"
)

func TestStateAfterEvents(t *testing.T) {
	now := time.Unix(1e9, 0)
	events := map[string]func(*Gate){
		"hold": func(g *Gate) { g.Hold("", now) }, "resume": (*Gate).Resume, "drain": (*Gate).Drain, "close": (*Gate).Close,
		"fail": func(g *Gate) { g.Fail(errors.New("no answer"), 1, now) }, "fence": (*Gate).Fence,
		"admitted": (*Gate).Admitted, "refused": (*Gate).Refused, "pass": (*Gate).Pass,
		"unheard": func(g *Gate) { g.SetUnheard(true) }, "heard": func(g *Gate) { g.SetUnheard(false) },
	}
	for story, want := range map[string]State{
		"drain":                              Open,
		"fail":                               Down,
		"fail refused":                       Open,
		"fence fail":                         Fenced,
		"fence fail admitted":                Open,
		"fence fail pass pass":               Fenced,
		"fence fail refused pass":            Fenced,
		"fence fail refused pass pass":       Open,
		"fence fail refused pass fence pass": Fenced,
		"hold fence fail":                    Paused,
		"hold fence fail resume":             Fenced,
		"hold fence fail admitted":           Paused,
		"hold resume":                        Open,
		"hold drain resume":                  Draining,
		"drain hold":                         Draining,
		"unheard fail refused":               Unheard,
		"unheard hold resume":                Unheard,
		"unheard hold heard":                 Paused,
		"unheard fail heard":                 Down,
		"hold close":                         Closed,
	} {
		var g Gate
		for event := range strings.FieldsSeq(story) {
			before, changed := g.State(), g.Changed()
			events[event](&g)
			select {
			case <-changed:
			default:
				if after := g.State(); before.Stops() && (!after.Stops() || after != before && event == "drain") {
					t.Errorf("%s: %s wakes nobody", story, event)
				}
			}
		}
		if got := g.State(); got != want {
			t.Errorf("%s: got state %d, want %d", story, got, want)
		}
	}
}
