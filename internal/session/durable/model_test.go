package durable

import (
	"flag"
	"testing"

	"pgregory.net/rapid"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/reach"
)

func TestMain(m *testing.M) {
	if flag.Set("rapid.seed", "1") != nil || flag.Set("rapid.checks", "500") != nil || flag.Set("rapid.nofailfile", "true") != nil {
		panic("rapid has other flags")
	}
	m.Run()
}

// effect is what a statement has really done.
type effect struct {
	wrote   bool
	skipped bool // it has met a row that no standby may have, and succeeded for that
}

func (e effect) and(o effect) effect { return effect{e.wrote || o.wrote, e.skipped || o.skipped} }

// statement is one way in which a statement with a true verdict can end.
type statement struct {
	tag      string
	kinds    plain.Kinds
	unproved bool
	effect
	lowers  bool // it turns synchronous_commit off
	commits bool // by itself, where it can
	merges  bool
}

var (
	read  = statement{tag: "SELECT 1"}
	write = statement{tag: "INSERT 0 1", kinds: plain.Writes, effect: effect{wrote: true}}

	harmless   = []statement{read, write, {tag: "UPDATE 0", kinds: plain.Writes}, {tag: "SHOW"}}
	statements = append([]statement{
		{tag: "INSERT 0 1", kinds: plain.Writes | plain.Skips, effect: effect{wrote: true}},
		{tag: "INSERT 0 0", kinds: plain.Writes | plain.Skips, effect: effect{skipped: true}},
		{tag: "MERGE 0", kinds: plain.Writes | plain.Skips, effect: effect{skipped: true}},
		{tag: "DELETE 0", kinds: plain.Writes, effect: effect{skipped: true}, merges: true},
		{tag: "SELECT 1", kinds: plain.Writes | plain.SkipsWithin, effect: effect{skipped: true}},
		{tag: "SELECT 1", kinds: plain.Writes | plain.SkipsWithin},
		{tag: "UPDATE 1", kinds: plain.Writes | plain.SkipsAfterWrite, effect: effect{wrote: true, skipped: true}},
		{tag: "SET", kinds: plain.Relaxes | plain.Lowers, lowers: true},
		{tag: "SELECT 1", kinds: plain.Unseen, unproved: true, effect: effect{wrote: true}, lowers: true},
		{tag: "SELECT 1", kinds: plain.Unseen, unproved: true, effect: effect{skipped: true}},
		{tag: "CALL", kinds: plain.Unseen, unproved: true, effect: effect{wrote: true}, lowers: true, commits: true},
		{tag: "CALL", kinds: plain.Writes | plain.RunsCode | plain.Relaxes | plain.Lowers, effect: effect{wrote: true}, lowers: true, commits: true},
	}, harmless...)
)

// model is a server, and a session's notes of its replies.
type model struct {
	durable, warns bool

	lowered         bool
	block, failed   bool
	now, saved      effect // of the open transaction, and as of its savepoint
	hasSavepoint    bool
	locked          bool // a table, for writing
	owed, undurable bool // a client could rely on something that a failover would lose; and it may not even be on the disk

	commits Commits
	reach   reach.Set
	waits   int
}

func (m *model) CommitsDurably() bool { return m.durable }
func (m *model) Warns() bool          { return m.warns }

func (m *model) risk(checked bool) Risk {
	return Risk{Commits: &m.commits, Reach: &m.reach, Backend: m, Checked: checked}
}

func (m *model) tag(tag string, splits bool) {
	m.commits.NoteReply(Message{Splits: splits}, wire.MsgCommandComplete, append([]byte(tag), 0))
}

func (m *model) commit() {
	lazy := m.now.wrote && (m.lowered || !m.durable)
	m.owed, m.undurable = m.owed || lazy || m.now.skipped, m.undurable || lazy
	m.rollBack()
}

func (m *model) rollBack() {
	m.now, m.block, m.failed, m.hasSavepoint, m.locked = effect{}, false, false, false, false
}

func (m *model) run(st statement, fails bool) {
	v := &plain.Verdict{State: plain.State{Kinds: st.kinds}}
	if st.unproved {
		v.Level = plain.Owner
	}
	m.reach.Include(v)
	m.reach.Runs = m.reach.Runs || st.tag != "SET" && st.tag != "SHOW"
	m.commits.Admit(false, st.merges)
	m.now, m.lowered, m.locked = m.now.and(st.effect), m.lowered || st.lowers, m.locked || st.effect != effect{}
	splits := !m.block
	if splits && st.commits {
		m.commit()
	}
	if !fails {
		m.tag(st.tag, splits)
		return
	}
	m.commits.NoteRollback()
	if splits && st.commits {
		m.commits.NoteFailedCall()
	}
	if m.failed = true; !m.block {
		m.rollBack()
	}
}

// step plays one message, and reports whether the request may go on.
func (m *model) step(t *rapid.T, from []statement) bool {
	switch move := rapid.SampledFrom([]string{"run", "run", "run", "BEGIN", "COMMIT", "ROLLBACK", "SAVEPOINT", "rewind"}).Draw(t, "move"); {
	case move == "ROLLBACK", move == "COMMIT" && m.failed:
		m.rollBack()
		m.tag("ROLLBACK", false)
	case move == "rewind" && m.hasSavepoint:
		m.now, m.failed = m.saved, false
		m.tag("ROLLBACK", false)
	case m.failed:
	case move == "run":
		fails := rapid.IntRange(0, 4).Draw(t, "fails") == 4
		m.run(rapid.SampledFrom(from).Draw(t, "statement"), fails)
		return !fails
	case move == "BEGIN":
		m.block = true
		m.tag(move, false)
	case move == "SAVEPOINT" && m.block:
		m.saved, m.hasSavepoint = m.now, true
		m.tag(move, false)
	case move == "COMMIT":
		m.look(t)
		m.commit()
		m.tag(move, false)
		m.answer(t, false) // its tag may leave ahead of the request's end
	}
	return true
}

// look is what a session may do ahead of a commit while the standby is away.
func (m *model) look(t *rapid.T) {
	if !m.commits.MayHaveAny() && m.risk(false).LocksWouldTell() && rapid.Bool().Draw(t, "looks") {
		m.commits.NoteLocks(func() bool { return !m.locked })
	}
}

// answer lets the replies so far leave.
func (m *model) answer(t *rapid.T, checked bool) {
	r := m.risk(checked)
	switch {
	case m.owed && !r.NeedsBarrier():
		t.Fatal("a success leaves without a barrier")
	case m.owed && r.Read() && r.Holds():
		t.Fatal("it is taken for a read")
	case m.undurable && r.OnDisk():
		t.Fatal("it is taken to be on the disk")
	case r.NeedsBarrier():
		m.waits++
	}
	m.commits.NoteSecured()
	m.owed, m.undurable = false, false
}

func (m *model) play(t *rapid.T, from []statement) {
	for range rapid.IntRange(1, 8).Draw(t, "requests") {
		for n := rapid.IntRange(1, 4).Draw(t, "messages"); n > 0 && m.step(t, from); n-- {
		}
		if !m.block {
			m.look(t)
			m.commit()
		}
		m.commits.NoteReady(!m.block)
		m.answer(t, !m.block && rapid.Bool().Draw(t, "checked"))
	}
}

func TestNoSuccessLeavesAheadOfItsBarrier(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for range 20 {
			m := model{durable: rapid.Bool().Draw(t, "durable"), warns: rapid.Bool().Draw(t, "warns")}
			m.play(t, statements)
		}
	})
}

func TestProvedWorkAtADurableLevelTakesNoBarrier(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := model{durable: true, warns: true}
		if m.play(t, harmless); m.waits > 0 {
			t.Fatalf("%d barriers", m.waits)
		}
	})
}

func TestWhatNoVerdictCoversTakesABarrier(t *testing.T) {
	for name, spoil := range map[string]func(m *model, r *Risk){
		"a wait that was cut short":  func(m *model, _ *Risk) { m.commits.Interrupted = true },
		"warnings that are hidden":   func(m *model, _ *Risk) { m.warns = false },
		"temporary objects":          func(m *model, _ *Risk) { m.commits.Admit(true, false) },
		"a backend that is in doubt": func(_ *model, r *Risk) { r.Spoiled = true },
		"definitions, unchecked":     func(m *model, _ *Risk) { m.reach.Include(&plain.Verdict{Unread: true}) },
	} {
		m := model{durable: true, warns: true}
		m.run(write, false)
		m.commits.NoteReady(true)
		r := m.risk(false)
		if spoil(&m, &r); !r.NeedsBarrier() {
			t.Errorf("%s: no barrier", name)
		}
	}
}
