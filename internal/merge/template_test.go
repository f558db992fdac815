package merge

import (
	"testing"
	"time"
)

func TestOnlyARepeatedRefusalLastsLong(t *testing.T) {
	for name, test := range map[string]struct {
		last *template
		want time.Duration
	}{
		"after a plan":        {&template{shape: new(shape), lifetime: lifetime}, firstRefusal},
		"after no answer":     {&template{}, firstRefusal},
		"after a refusal":     {&template{lifetime: firstRefusal}, 2 * firstRefusal},
		"after many refusals": {&template{lifetime: lifetime}, lifetime},
	} {
		if got := test.last.nextRefusal(); got != test.want {
			t.Errorf("%s: a refusal lasts %v, want %v", name, got, test.want)
		}
	}
}
