package primary

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// This model follows one failover record by record. Transactions of the node, of others and of autovacuum write, commit, roll back
// or stay open. Commits wait for no standby, or for either of two. The node checks and scouts by lot. Then the primary dies, and
// either standby is promoted. Before the node looks, others may commit there, and the second standby may follow or fall silent.

type writer uint8

const (
	byFlush writer = iota
	byLease
	byOther
	byVacuum // it waits for no standby
)

type modelRecord struct {
	xid  uint64
	ends outcome // or 0
	time int
}

const firstXID, recordSize = 3, 100_000

type modelLog []modelRecord

// end makes records of unlike lengths, so that two branches seldom end at the same place.
func (l modelLog) end() uint64 {
	end := uint64(recordSize)
	for _, r := range l {
		end += recordSize + uint64(r.time)*7919%99991
	}
	return end
}

func (l modelLog) next() uint64 {
	next := uint64(firstXID)
	for _, r := range l {
		next = max(next, r.xid+1)
	}
	return next
}

// outcomes shows a transaction without an end as given.
func (l modelLog) outcomes(open outcome) Outcomes {
	latest := slices.Repeat([]byte{byte(open)}, int(l.next()-firstXID))
	for _, r := range l {
		if r.ends != 0 {
			latest[r.xid-firstXID] = byte(r.ends)
		}
	}
	return Outcomes{l.next(), string(latest)}
}

func (l modelLog) replay(received modelLog) Replay {
	replay := Replay{Received: received.end(), Applied: l.end()}
	for _, r := range l {
		if r.ends != 0 {
			replay.Ended = fmt.Sprint(r.time)
		}
	}
	return replay
}

type modelTransaction struct {
	by        writer
	xid       uint64
	bookmark  uint64
	committed int // the length of the log with its commit
}

type failover struct {
	*rand.Rand
	node     *Upstream
	now      time.Time
	awaits   bool
	log      modelLog
	received [2]int
	applied  [2]int
	stalled  [2]bool
	open     []*modelTransaction // or waiting for a standby
	visible  int                 // the length of the log with the last commit that has stopped waiting
	promised int                 // likewise, of those that the node must know of
	needed   int                 // the most that the node may ask for
	relied   int                 // the length of the log with the last commit that anyone was told of
	leased   int                 // its length at the last reply of a lease, if no check has followed
	slots    bool                // the standbys have them
}

var failoverPrimary = Run{Place{"a", "home", 1}, "a"}

func (f *failover) append(xid uint64, ends outcome) {
	f.log = append(f.log, modelRecord{xid, ends, len(f.log)})
}

func (f *failover) work() {
	if len(f.open) == 0 || f.IntN(3) == 0 {
		f.open = append(f.open, &modelTransaction{by: writer(f.IntN(4)), xid: f.log.next()})
		f.append(f.log.next(), 0)
		return
	}
	i := f.IntN(len(f.open))
	switch t, lot := f.open[i], f.IntN(6); {
	case t.committed != 0:
	case lot == 0:
		f.append(t.xid, 0)
	case lot == 1:
		f.append(t.xid, aborted)
		f.open = slices.Delete(f.open, i, i+1)
	default:
		t.bookmark = f.log.end()
		f.append(t.xid, committed)
		t.committed = len(f.log)
	}
}

// acknowledge ends the commits that need wait no longer.
func (f *failover) acknowledge() {
	f.open = slices.DeleteFunc(f.open, func(t *modelTransaction) bool {
		if t.committed == 0 || f.awaits && t.by != byVacuum && t.committed > slices.Max(f.received[:]) {
			return false
		}
		if t.by != byVacuum {
			f.relied = max(f.relied, t.committed)
		}
		switch f.visible = max(f.visible, t.committed); t.by {
		case byFlush:
			f.node.NoteWrite(backend.Bookmark{Generation: 1, LSN: t.bookmark, XID: t.xid, Durable: true})
			f.promised = max(f.promised, t.committed)
		case byLease:
			f.node.NoteWrite(backend.Bookmark{Generation: 1, LSN: f.log.end()})
			if f.promised, f.leased = max(f.promised, t.committed), len(f.log); !f.awaits {
				f.needed = len(f.log)
			}
		}
		return true
	})
}

func (f *failover) check() {
	var open []string
	for _, t := range f.open {
		open = append(open, fmt.Sprint(t.xid))
	}
	next, h := f.log.next(), &f.node.history
	r := reading{began: f.now, awaits: f.awaits, flushed: f.log.end(), fileSize: 16 << 20}
	r.milestone = milestone{lsn: f.log.end(), horizon: 1<<32 | next, before: h.nextMoment(), snapshot: fmt.Sprintf("3:%d:%s", next, strings.Join(open, ",")), quiet: open == nil}
	r.commit = endedBetween(h.snapshot, r.snapshot).commit(func(xids []uint64) ([]uint64, uint64) {
		return slices.DeleteFunc(xids, func(xid uint64) bool { return f.log.outcomes(inProgress).of(xid) != committed }), r.flushed
	})
	if r.senders.pids = "{1,2}"; f.slots {
		r.senders.all = []sender{{"b", f.log[:f.received[0]].end()}, {"c", f.log[:f.received[1]].end()}}
	}
	if r.senders.names, r.senders.takers, r.senders.awaited = "ANY 1 (b, c)", 2, []string{"", ""}; f.slots {
		r.senders.awaited = []string{"b", "c"}
	}
	f.promised, f.leased = max(f.promised, f.relied), 0
	f.node.takeReading(r)
	shown := f.visible
	if f.awaits && f.slots { // they show that any commit past this has waited for no standby
		shown = min(shown, slices.Max(f.received[:]))
	}
	f.needed = max(f.needed, shown)
}

func (f *failover) standby(i int, received, applied modelLog) Report {
	address := string(rune('b' + i))
	return Report{Run: Run{Place{address, "home", 1}, address}, State: Standby, Asked: f.now, Slot: address, LSN: received.end(), Replay: applied.replay(received), Outcomes: applied.outcomes(inProgress), Streams: true}
}

func (f *failover) standbyNow(i int) Report {
	return f.standby(i, f.log[:f.received[i]], f.log[:f.applied[i]])
}

func (f *failover) scout() {
	m := &f.node.memory
	reports := []Report{{Run: failoverPrimary, State: Writable, Asked: f.now, LSN: f.log.end()}, f.standbyNow(0), f.standbyNow(1)}
	*m = m.note(reports, false)
}

func (f *failover) step() {
	f.now = f.now.Add(time.Millisecond)
	switch i, lot := f.IntN(2), f.IntN(40); {
	case lot < 16:
		f.work()
	case lot < 24 && !f.stalled[i]:
		f.received[i] = len(f.log) - f.IntN(1+len(f.log)-f.received[i])/2
	case lot < 32:
		f.applied[i] = f.received[i]
	case lot < 36:
		f.check()
	case lot < 39:
		f.scout()
	default:
		f.stalled[i] = !f.stalled[i]
	}
	f.acknowledge()
}

// playFailover returns what has become of it, or a broken promise.
func playFailover(seed uint64, blind func(*Memory, *Report)) (result string, fault bool) {
	f := &failover{Rand: rand.New(rand.NewPCG(seed, 1)), node: new(Upstream), now: time.Unix(1e9, 0)}
	f.awaits, f.node.memory.Run, f.node.history.of = f.IntN(3) > 0, failoverPrimary, failoverPrimary
	f.slots = f.IntN(2) == 0
	f.node.generation.Store(1)
	f.check()
	f.scout()
	for range 5 + f.IntN(80) {
		f.step()
	}

	heritage, mates := f.log[:f.received[0]], f.log[:f.received[1]]
	successor, mate, fenced := f.standby(0, heritage, heritage), f.standbyNow(1), f.IntN(2) == 0
	log, reuses := slices.Clone(heritage), f.IntN(3) == 0
	for i := f.IntN(20); reuses && i >= 0; i-- {
		log = append(log, modelRecord{log.next(), committed, 1000 + i})
	}
	successor.State, successor.Timeline, successor.LSN, successor.Outcomes = Writable, 2, log.end()+recordSize/2, log.outcomes(aborted)
	successor.Resumed = Resumption{LSN: heritage.end(), XID: []uint64{firstXID, heritage.next(), log.next()}[f.IntN(3)]}
	switch lot := f.IntN(3); {
	case lot == 0:
		mate = Report{Run: Run{Place: Place{Address: "c"}}, State: Silent, Asked: f.now}
	case lot == 1 && len(mates) <= len(heritage):
		mate = f.standby(1, log, log)
	default:
		mate.Streams, successor.Streams = f.IntN(2) == 0, false
	}
	f.node.gatherReplies()
	m, reports := f.node.memory, []Report{{Run: Run{Place: Place{Address: "a"}}, State: Silent, Asked: f.now}, successor, mate}
	if !mate.answers() { // it may be the one that has been waited for
		f.needed = max(f.needed, f.leased)
	}
	reports[1].Escapes = f.node.history.senders.mayEscape(m, reports)
	if f.IntN(3) == 0 { // a second node chooses, which has made the same checks, but has had no reply
		_, reports[1].Objected = m.missing(reports[1])
		m.Replied, m.Awaited = nil, Commit{}
	}
	for i := range reports {
		blind(&m, &reports[i])
	}
	choice := Choose(m, reports, Orders{Fenced: fenced})

	mateHasMore := mate.answers() && len(mates) > len(heritage)
	switch taken := choice.Evidence != ""; {
	case taken && mateHasMore && slices.ContainsFunc(mates[len(heritage):], func(r modelRecord) bool { return r.ends == committed }):
		return "it takes a server beside a standby that has a further commit", true
	case taken && !fenced && !reuses && len(heritage) < f.promised:
		return "it takes a server that lacks a commit which some node knows of", true
	case !taken && len(heritage) >= max(len(mates), f.needed, f.promised):
		return fmt.Sprint("it refuses a server that has all: ", choice.Objection), true
	case taken && len(heritage) < len(f.log):
		return "taken, without the end of the log", false
	case taken:
		return "taken", false
	case mateHasMore:
		return "refused beside a standby", false
	}
	return "refused", false
}

const failoverSeeds = 20000

func TestSuccessorIsTakenIfAndOnlyIfItHasTheCommits(t *testing.T) {
	t.Parallel()
	counts := map[string]int{}
	for seed := range uint64(failoverSeeds) {
		result, fault := playFailover(seed, func(*Memory, *Report) {})
		if counts[result]++; fault {
			t.Fatalf("seed %d: %s", seed, result)
		}
	}
	for result, n := range counts {
		if t.Logf("%s: %d", result, n); n < failoverSeeds/100 || len(counts) < 4 {
			t.Error("that is too seldom to be tested")
		}
	}
}

func TestFailoverModelCatchesBrokenRules(t *testing.T) {
	t.Parallel()
	for name, blind := range map[string]func(*Memory, *Report){
		"replies count for nothing":       func(m *Memory, _ *Report) { m.Replied = nil },
		"nor do other nodes' votes":       func(_ *Memory, r *Report) { r.Objected = false },
		"nor do leases that have waited":  func(m *Memory, _ *Report) { m.Awaited = Commit{} },
		"nor do others' commits":          func(m *Memory, _ *Report) { m.Confirmed = Commit{} },
		"any commit that is seen counts":  func(m *Memory, _ *Report) { m.Confirmed = m.Seen },
		"outcomes are not compared":       func(_ *Memory, r *Report) { r.Outcomes = Outcomes{} },
		"an ID is never given out again":  func(_ *Memory, r *Report) { r.Replay.Ended = "" },
		"what is not applied is harmless": func(_ *Memory, r *Report) { r.Replay.Received = r.Replay.Applied },
	} {
		seed := uint64(0)
		for ; seed < failoverSeeds; seed++ {
			if _, fault := playFailover(seed, blind); fault {
				break
			}
		}
		if seed == failoverSeeds {
			t.Errorf("%s: no seed catches it", name)
		}
	}
}
