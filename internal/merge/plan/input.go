package plan

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/merge/value"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// softErrorsSince is the first version that has pg_input_is_valid.
const softErrorsSince = 16

// UnreadSetting has the place of each row that a Trial could not read, between spaces.
const UnreadSetting = "pgcarpool.unread"

// Trial stands in for pg_input_is_valid where the server lacks that, or an extension's type may raise its error all the same.
// It must precede each statement that has GuardInput.
type Trial struct {
	Hand  string // takes the parameters of Plan.SQL, and puts texts into settings
	Reads []bool // the slots that it needs
	Try   string // reads those texts, and sets UnreadSetting
}

// trySlot takes a type, a slot and the operators + and <. It needs a subtransaction for each bad value, and not for each row.
const trySlot = `
DECLARE v %s; i pg_catalog.int4 := 0; texts pg_catalog.text[] := pg_catalog.current_setting('pgcarpool.t%d');
BEGIN WHILE i %[4]s pg_catalog.cardinality(texts) LOOP
  BEGIN WHILE i %[4]s pg_catalog.cardinality(texts) LOOP place := base %[3]s i; i := i %[3]s 1; v := texts[i]; END LOOP;
  EXCEPTION WHEN OTHERS THEN unread := pg_catalog.concat(unread, place, ' '); END;
END LOOP; END;`

// inputConditions returns tests that the server can read each text that the node has left to it.
func (b *builder) inputConditions() (conditions []string) {
	reads, hand, try := make([]bool, len(b.plan.Slots)), []string{"pg_catalog.set_config('pgcarpool.base', $1::pg_catalog.text, true) IS NULL"}, ""
	for i, slot := range b.plan.Slots {
		switch {
		case !slot.leavesText():
		case b.Table.Major >= softErrorsSince && b.innermost(b.Names.Types[slot.Type.OID]).Extension == "":
			conditions = append(conditions, fmt.Sprintf("pg_catalog.pg_input_is_valid(u.%s, %s) IS NOT FALSE", TextCells.column(i), sqltext.QuoteLiteral(b.inputType(i))))
		default:
			hand = append(hand, fmt.Sprintf("pg_catalog.set_config('pgcarpool.t%d', %s::pg_catalog.text, true) IS NULL", i, b.plan.param(i, TextCells)))
			reads[i], try = true, try+fmt.Sprintf(trySlot, b.inputType(i), i, "OPERATOR(pg_catalog.+)", "OPERATOR(pg_catalog.<)")
		}
	}
	if try == "" {
		return conditions
	}
	b.plan.Trial = &Trial{Hand: "SELECT " + strings.Join(hand, ", "), Reads: reads, Try: "DO " + sqltext.QuoteLiteral(
		"DECLARE base pg_catalog.int4 := pg_catalog.current_setting('pgcarpool.base'); place pg_catalog.int4; unread pg_catalog.text := ' ';\nBEGIN"+
			try+"\nunread := pg_catalog.set_config('"+UnreadSetting+"', unread, true); END")}
	return append(conditions, "pg_catalog.strpos(pg_catalog.current_setting('"+UnreadSetting+"'), pg_catalog.concat(' ', u.o, ' ')) OPERATOR(pg_catalog.=) 0")
}

// Tests reports whether GuardInput is among the guards, and reads a part of the slot.
func (s *Slot) Tests(guards Guards, part Part) bool {
	return guards&GuardInput != 0 && part == TextCells && s.leavesText()
}

// leavesText reports whether the slot may hold a text that the node can neither read nor screen.
func (s *Slot) leavesText() bool {
	carrier := s.Type.Carrier()
	return carrier == value.AsEither || carrier == value.AsSlices || s.Type.TextOnly
}

// inputType returns a slot's type, with the length or precision of the column that it goes straight into.
func (b *builder) inputType(slot int) string {
	if i := slices.IndexFunc(b.row, func(c *column) bool { return c.direct && c.slots[0] == slot && c.Type == c.base.OID }); i >= 0 {
		return b.row[i].TypeSQL
	}
	return b.Names.Types[b.plan.Slots[slot].Type.OID].SQL
}
