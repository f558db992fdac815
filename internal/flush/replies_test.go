package flush

import (
	"bytes"
	"testing"

	"pgcarpool/internal/plan"
	"pgcarpool/internal/wire"
)

// replay feeds a server's messages to a flush of three rows in two rounds, each
// of which returns one value. A real server never sends the faulty ones.
func replay(messages ...[]byte) (*Job, error) {
	job := &Job{
		Plan:    &plan.Plan{Required: plan.GuardParents, Sequences: []plan.Sequence{{Drawn: true}}},
		Formats: wire.Formats{wire.Text}, Rows: []*Row{{}, {}, {}}, Ends: []int{2, 3},
	}
	job.reset(Skipped)
	return job, feed(newReplies(job, 0, nil), messages...)
}

func feed(r replies, messages ...[]byte) error {
	for _, message := range messages {
		typ, body, _, _ := wire.Cut(message)
		if err := r.handle(typ, body); err != nil {
			return err
		}
	}
	return r.settle()
}

func dataRow(values ...string) []byte {
	var list [][]byte
	for _, v := range values {
		list = append(list, []byte(v))
	}
	return wire.AppendDataRow(nil, list)
}

func tag(text string) []byte { return wire.AppendCommandComplete(nil, text) }

func TestRepliesGoToTheRowThatTheirOrdinalNames(t *testing.T) {
	job, err := replay(dataRow("b", "2"), tag("INSERT 0 1"), tag("INSERT 0 0"), dataRow("stamp", "{7,8}{9}", "3 "), tag("SELECT 1"))
	if err != nil {
		t.Fatal(err)
	}
	for i, want := range []Row{{Fate: Skipped}, {Fate: Stored, Reply: dataRow("b")}, {Fate: TurnedAway}} {
		if got := job.Rows[i]; got.Fate != want.Fate || !bytes.Equal(got.Reply, want.Reply) || got.Sequences[0] != int64(7+i) {
			t.Errorf("row %d: %+v", i, got)
		}
	}
}

func TestRepliesThatDoNotAddUpAreNoSuccess(t *testing.T) {
	none, report, checked := tag("INSERT 0 0"), dataRow("stamp", "{7,8}{9}", ""), tag("SELECT 1")
	for name, messages := range map[string][][]byte{
		"ordinals fall":         {dataRow("b", "2"), dataRow("a", "1"), tag("INSERT 0 2"), none, report, checked},
		"an ordinal repeats":    {dataRow("a", "1"), dataRow("b", "1"), tag("INSERT 0 2"), none, report, checked},
		"another round's row":   {dataRow("c", "3"), tag("INSERT 0 1"), none, report, checked},
		"a row is not returned": {tag("INSERT 0 1"), none, report, checked},
		"an ID is missing":      {none, none, dataRow("stamp", "{7,8}", ""), checked},
		"stored and rejected":   {dataRow("a", "1"), tag("INSERT 0 1"), none, dataRow("stamp", "{7,8}{9}", "1 "), checked},
		"no check":              {none, none},
		"a warning at commit":   {none, none, report, checked, wire.Errorf("01000", "not replicated").AppendNotice(nil)},
	} {
		if _, err := replay(messages...); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestCopyExpectsNoCheckBeforeItsRows(t *testing.T) {
	job := &Job{Plan: &plan.Plan{}, Copy: &Copy{}, CheckFirst: true, Rows: []*Row{{}, {}}, Ends: []int{2}}
	if err := feed(newReplies(job, 2, nil), tag("COPY 2"), dataRow("stamp", "", ""), tag("SELECT 1")); err != nil {
		t.Error(err)
	}
}

// A new trigger can change the count. The check's error then shows that nothing was stored.
func TestWrongCountIsJudgedOnlyAfterTheCheck(t *testing.T) {
	r := newReplies(&Job{Plan: &plan.Plan{}, Rows: []*Row{{}}, Ends: []int{1}}, 0, nil)
	typ, body, _, _ := wire.Cut(tag("INSERT 0 0"))
	if err := r.handle(typ, body); err != nil || r.stage != atCheck {
		t.Fatalf("at stage %d: %v", r.stage, err)
	}
	if err := feed(r, dataRow("stamp", "", ""), tag("SELECT 1")); err == nil {
		t.Error("a commit with a wrong count was accepted")
	}
}
