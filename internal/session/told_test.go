package session

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

func TestOnlyRepliesThatShowNoDataTellOfNoCommit(t *testing.T) {
	ready := func(p []byte) []byte { return wire.AppendReadyForQuery(p, wire.TxIdle) }
	refusal := ready(wire.Errorf("57P03", "no primary").Append(nil))
	for name, c := range map[string]struct {
		replies []byte
		tells   bool
	}{
		"a refusal":       {refusal, false},
		"a rollback":      {ready(wire.AppendCommandComplete(nil, "ROLLBACK")), false},
		"a success":       {ready(wire.AppendCommandComplete(nil, "INSERT 0 1")), true},
		"a duplicate key": {ready(wire.Errorf("23505", "it exists").Append(nil)), true},
		"a part":          {refusal[:len(refusal)-2], true},
	} {
		if got := mayTellOfCommit(c.replies); got != c.tells {
			t.Errorf("%s: got %t", name, got)
		}
	}
}
