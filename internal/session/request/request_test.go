package request

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// messages returns empty ones of the given types.
func messages(types string) (input []byte) {
	for _, typ := range []byte(types) {
		input = wire.AppendEmpty(input, typ)
	}
	return input
}

func TestMeasure(t *testing.T) {
	for _, c := range []struct {
		types   string
		inBlock bool
		want    Extent // End counts messages
	}{
		{"PBDESQ", false, Extent{End: 5}},
		{"PDH", false, Extent{End: 3}},
		{"PBHEHS", false, Extent{End: 6}},
		{"PBHEHS", true, Extent{End: 3}},
		{"BECCS", false, Extent{End: 5}},
		{"BEBES", false, Extent{End: 2, Continues: true}},
		{"BEBES", true, Extent{End: 2}},
		{"BEQ", false, Extent{}},
		{"PCS", false, Extent{}},
		{"PB", false, Extent{End: 2, Partial: true}},
		{"PBE", false, Extent{End: 3, Partial: true, Executed: true}},
	} {
		c.want.End *= wire.HeaderLen
		if got := Measure(messages(c.types), 0, c.inBlock); got != c.want {
			t.Errorf("%s, in a block: %v: %+v, not %+v", c.types, c.inBlock, got, c.want)
		}
	}
}

func TestUnreadLooksNoFurtherThanItsRequest(t *testing.T) {
	var bind wire.Bind
	binding := (&wire.Bind{Statement: []byte("s")}).Append(nil)
	if u := Unread(append(messages("D"), binding...)); !u.FirstBind(&bind) || string(bind.Statement) != "s" || u.Binds([]byte("s")) {
		t.Error("a Bind behind a Describe is missed, or taken for the next message")
	}
	if Unread(append(messages("S"), binding...)).FirstBind(&bind) || Unread(binding[:len(binding)-1]).FirstBind(&bind) {
		t.Error("a Bind is found behind a Sync, or before it has arrived")
	}
	if sql := Unread(binding[:len(binding)-1]).LastSQL(func(name []byte) []byte { return name }); string(sql) != "s" {
		t.Errorf("a Bind that is arriving gives %q", sql)
	}
}
