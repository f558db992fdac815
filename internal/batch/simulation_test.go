package batch

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// The simulation runs Queue, Rounds and Isolate against a model of the server,
// with a clock, clients and faults that all come from one seed.

type simRow struct {
	client       int
	key          int
	bad, blocked bool

	sends, stored, answers int
	answer                 string
	abandoned, doubtful    bool
}

type event struct {
	at  time.Duration
	run func()
}

type simulation struct {
	t      *testing.T
	rng    *rand.Rand
	now    time.Duration
	events []event // by time, then by order of scheduling

	queue     Queue[*simRow]
	keyed     bool
	flights   int
	paces     []Pace
	left      int // rows that clients have yet to send
	rows      []*simRow
	reached   map[string]int
	truthful  bool // the server's hints are right, and nothing else fails
	thinkTime time.Duration
}

func (s *simulation) after(d time.Duration, run func()) {
	i, _ := slices.BinarySearchFunc(s.events, s.now+d+1, func(e event, at time.Duration) int { return cmp.Compare(e.at, at) })
	s.events = slices.Insert(s.events, i, event{s.now + d, run})
}

func (s *simulation) upTo(d time.Duration) time.Duration {
	return time.Duration(s.rng.Int64N(int64(d) + 1))
}

func (s *simulation) chance(p float64) bool { return s.rng.Float64() < p }

func (s *simulation) fault(p float64) bool { return !s.truthful && s.chance(p) }

func (s *simulation) insert(client int) {
	if s.left == 0 {
		return
	}
	s.left--
	r := &simRow{client: client, key: s.rng.IntN(1 + s.rng.IntN(200)), bad: s.chance(0.02), blocked: s.chance(0.005)}
	s.rows = append(s.rows, r)
	s.queue.Add(Entry[*simRow]{Row: r, Bytes: 1 + s.rng.IntN(100), Arrived: s.now, Pause: s.paces[client].Arrive(s.now)})
	if s.fault(0.02) {
		s.after(s.upTo(5*time.Millisecond), func() {
			if r.abandoned = true; s.queue.Withdraw(r) {
				s.answer("withdrawn", r)
			}
		})
	}
	s.advance()
}

func (s *simulation) answer(answer string, rows ...*simRow) {
	for _, r := range rows {
		s.reached[answer]++
		r.answer = answer
		r.answers++
		s.paces[r.client].Answered(s.now)
		s.after(s.upTo(s.thinkTime), func() { s.insert(r.client) })
	}
}

func (s *simulation) advance() {
	start, askAt := s.queue.Start(s.now)
	if !start {
		if askAt != Never {
			s.after(askAt-s.now, s.advance)
		}
		return
	}
	if s.flights++; s.flights > s.queue.Policy.MaxFlights {
		s.t.Fatalf("%d flights", s.flights)
	}
	s.after(s.upTo(time.Millisecond), func() { // waiting for a backend
		var rows []*simRow
		bytes := 0
		taken := s.queue.Take(nil, s.now)
		for _, e := range taken {
			rows, bytes = append(rows, e.Row), bytes+e.Bytes
		}
		if len(rows) > s.queue.Policy.MaxRows || len(rows) > 1 && bytes > s.queue.Policy.MaxBytes {
			s.t.Fatalf("a batch of %d rows and %d bytes", len(rows), bytes)
		}
		s.advance()
		s.fly(s.now, taken, [][]*simRow{rows}, nil)
	})
}

func (s *simulation) fly(began time.Duration, taken []Entry[*simRow], groups [][]*simRow, later []Entry[*simRow]) {
	if len(groups) == 0 {
		s.flights--
		s.queue.Finish(began, s.now, taken)
		if len(later) > 0 {
			s.queue.Return(later, s.now+time.Millisecond)
		}
		s.advance()
		return
	}
	rows := slices.DeleteFunc(groups[0], func(r *simRow) bool {
		if r.abandoned {
			s.answer("withdrawn", r)
		}
		return r.abandoned
	})
	took := s.upTo(2 * time.Millisecond)
	if s.fault(0.01) {
		took += 200 * time.Millisecond
	}
	s.after(took, func() {
		var recovery Recovery[*simRow]
		if len(rows) > 0 {
			recovery = s.flush(rows)
		}
		s.answer("replayed", recovery.Alone...)
		s.answer("blocked", recovery.Blocked...)
		for _, r := range recovery.Later {
			later = append(later, Entry[*simRow]{Row: r, Arrived: s.now})
		}
		s.fly(began, taken, append(recovery.Again, groups[1:]...), later)
	})
}

// flush is the server.
func (s *simulation) flush(rows []*simRow) Recovery[*simRow] {
	if s.keyed {
		s.checkRounds(rows, Rounds(rows, func(a, b *simRow) int { return a.key - b.key }))
	}
	failure := Failure{Suspect: slices.IndexFunc(rows, func(r *simRow) bool { return r.bad || r.blocked })}
	failed := failure.Suspect != NoSuspect
	for i, r := range rows {
		if r.doubtful {
			s.t.Fatal("a row was sent again after an uncertain flush")
		}
		if !failed || i <= failure.Suspect {
			r.sends++
		}
	}
	switch {
	case s.fault(0.01):
		committed := !failed && s.chance(0.5)
		for _, r := range rows {
			if r.doubtful = true; committed {
				r.stored++
			}
		}
		s.answer("uncertain", rows...)
		return Recovery[*simRow]{}
	case s.fault(0.05):
		failure.Cause = []Cause{Busy, Busy, Broken, Repeat}[s.rng.IntN(4)]
		failure.Suspect = s.rng.IntN(len(rows)+1) - 1
	case !failed:
		for _, r := range rows {
			r.stored++
		}
		s.answer("committed", rows...)
		return Recovery[*simRow]{}
	case rows[failure.Suspect].blocked:
		failure.Cause = BlockedRow
	}
	if s.fault(0.3) {
		failure.Suspect, failure.Remedied = s.rng.IntN(len(rows)+1)-1, s.chance(0.1)
	}
	s.reached[fmt.Sprint("cause ", failure.Cause)]++
	return Isolate(rows, failure)
}

func (s *simulation) checkRounds(rows []*simRow, ends []int) {
	first := 0
	for _, end := range ends {
		for i := first; i < end; i++ {
			if i > first && rows[i-1].key >= rows[i].key {
				s.t.Fatal("a round repeats a key, or is out of order")
			}
			if !slices.ContainsFunc(rows[:ends[0]], func(r *simRow) bool { return r.key == rows[i].key }) {
				s.t.Fatal("a later round takes a new lock")
			}
		}
		first = end
	}
	if first != len(rows) {
		s.t.Fatalf("rounds hold %d of %d rows", first, len(rows))
	}
}

func simulate(t *testing.T, seed uint64, reached map[string]int) *simulation {
	rng := rand.New(rand.NewPCG(seed, 0))
	s := &simulation{
		t: t, rng: rng, now: 1, left: 2000, reached: reached, paces: make([]Pace, 1+rng.IntN(400)),
		keyed: seed%4 == 1, truthful: seed%4 == 0, thinkTime: time.Duration(rng.IntN(3)) * 40 * time.Millisecond,
	}
	s.queue.Policy = Policy{
		MaxRows: 1 + rng.IntN(300), MaxBytes: 50 + rng.IntN(20000), EnoughRows: 1 + rng.IntN(50),
		BesideRows: 1 + rng.IntN(200), BusyFlushes: 5, MaxFlights: 1 + rng.IntN(6),
	}
	s.queue.Serial = s.keyed && s.chance(0.5)
	for client := range s.paces {
		s.after(s.upTo(time.Millisecond), func() { s.insert(client) })
	}
	for len(s.events) > 0 {
		next := s.events[0]
		s.now, s.events = next.at, s.events[1:]
		next.run()
	}
	return s
}

func TestSimulationKeepsThePromises(t *testing.T) {
	reached := map[string]int{}
	for seed := range uint64(200) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := simulate(t, seed, reached)
			if s.left != 0 || s.flights != 0 {
				t.Fatalf("stuck with %d rows unsent and %d flights", s.left, s.flights)
			}
			for _, r := range s.rows {
				offends := r.bad || r.blocked
				switch {
				case r.answers != 1:
					t.Fatalf("not one answer: %+v", r)
				case r.stored > 1, r.stored == 1 && offends, r.answer != "uncertain" && (r.stored == 1) != (r.answer == "committed"):
					t.Fatalf("the answer is not what the table holds: %+v", r)
				case s.truthful && offends == (r.answer == "committed"), s.truthful && r.blocked != (r.answer == "blocked"):
					t.Fatalf("with true hints, only offenders run alone: %+v", r)
				case s.truthful && r.sends > minPrefix:
					t.Fatalf("isolation costs too much: %+v", r)
				}
			}
		})
	}
	for _, branch := range []string{"committed", "replayed", "blocked", "withdrawn", "uncertain", "cause 0", "cause 1", "cause 2", "cause 3", "cause 4"} {
		if reached[branch] == 0 {
			t.Errorf("no seed reached %q", branch)
		}
	}
}

func TestSimulationRepeatsFromItsSeed(t *testing.T) {
	a, b := simulate(t, 7, map[string]int{}), simulate(t, 7, map[string]int{})
	if a.now != b.now || !slices.EqualFunc(a.rows, b.rows, func(x, y *simRow) bool { return *x == *y }) {
		t.Fatal("two runs of one seed differ")
	}
}
