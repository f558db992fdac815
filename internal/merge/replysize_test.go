package merge

import "testing"

func TestWideUnitsStreamOnlyBehindABacklog(t *testing.T) {
	const size = 2 * hugeRow
	e, form := new(Engine), new(replySize)
	commit := func() *Client {
		c := e.NewClient(absentSession{})
		c.row.Reply, c.row.reply, c.row.outcome, c.row.unit = make([]byte, size), form, Committed, new(unit)
		c.row.unit.list = []*member{{row: &c.row}}
		c.row.giveBack()
		return c
	}
	for range MaxHeldReplies / size {
		commit().Answered()
		commit()
	}
	if form.streams() {
		t.Error("it streams within the bound")
	}
	if commit(); !form.streams() {
		t.Error("it does not stream beyond the bound")
	}
}

func TestBacklogOfOneFormStreamsNoOther(t *testing.T) {
	e := new(Engine)
	commit := func(form *replySize) {
		c := e.NewClient(absentSession{})
		c.row.Reply, c.row.reply, c.row.outcome, c.row.unit = make([]byte, maxUnitReplies), form, Committed, new(unit)
		c.row.unit.list = []*member{{row: &c.row}}
		c.row.giveBack()
	}
	stalled, other := new(replySize), new(replySize)
	for range 2 * maxAllHeld / maxUnitReplies {
		commit(stalled)
	}
	if commit(other); !stalled.streams() || other.streams() {
		t.Error("only the form whose clients do not read should stream")
	}
}
