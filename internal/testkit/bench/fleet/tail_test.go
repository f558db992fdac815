package fleet

import (
	"slices"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/scenario"
)

func TestTailAndPhasesOfTwoMachines(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	logs := []*record.Log{
		{End: 2000 * ms, Clients: []record.Client{{Connects: []record.Connect{{At: -100 * ms}}, Attempts: record.Attempts{
			{Done: 500 * ms}, // in the warm-up
			{Due: 1000 * ms, Sent: 1000 * ms, Done: 1050 * ms, Outcome: record.Failed},
			{Due: 1010 * ms, Sent: 1050 * ms, Done: 1051 * ms},
			{Due: 1500 * ms, Sent: 1500 * ms, Done: 1501 * ms},
		}}}},
		{End: 2000 * ms, Clients: []record.Client{{ID: 1, Connects: []record.Connect{{At: -400 * ms}, {At: 900 * ms}}, Attempts: record.Attempts{
			{Due: 1990 * ms, Sent: 1990 * ms, Done: 2030 * ms, Node: 1},
		}}}},
	}
	got := tailOf(logs, scenario.Timing{WarmUp: time.Second, Duration: time.Second}, 10*ms, func(token record.Token, _ *record.Attempt) bool { return token.Client() == 1 })
	if want := (Tail{Attempts: 3, Failed: 1, Other: 1, Unsent: 1, Node: 2, Machine: 2, Moments: 2}); got != want {
		t.Errorf("the tail is %#v, want %#v", got, want)
	}
	if logins, replies := phases(logs); !slices.Equal(logins, Phase{0, 300 * ms}) || !slices.Equal(replies, Phase{0, 30 * ms}) {
		t.Errorf("logins: %v; replies: %v", logins, replies)
	}
}
