package flight

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

func TestOnlyRepliesThatShowNoDataTellOfNoCommit(t *testing.T) {
	ready := func(p []byte) []byte { return wire.AppendReadyForQuery(p, wire.TxIdle) }
	refusal := ready(wire.Errorf("57P03", "no primary").Append(nil))
	notice := func(code string) []byte {
		return append(wire.Append(nil, wire.MsgNoticeResponse, []byte("SWARNING\x00C"+code+"\x00\x00")), refusal...)
	}
	for name, c := range map[string]struct {
		replies []byte
		tells   bool
	}{
		"a refusal":         {refusal, false},
		"a rollback":        {ready(wire.AppendCommandComplete(nil, "ROLLBACK")), false},
		"a success":         {ready(wire.AppendCommandComplete(nil, "INSERT 0 1")), true},
		"a duplicate key":   {ready(wire.Errorf("23505", "it exists").Append(nil)), true},
		"a crash's warning": {notice("57P01"), false},
		"another notice":    {notice("01000"), true},
		"a part":            {refusal[:len(refusal)-2], true},
	} {
		if got := MayTellOfCommit(c.replies); got != c.tells {
			t.Errorf("%s: got %t", name, got)
		}
	}
}
