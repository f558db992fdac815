package primary

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// The model has three servers and three nodes. Servers are stopped, restored, rebuilt and promoted by lot, and nobody keeps an
// old primary from coming back. Nodes are paused, cut off, and restarted with old or empty memory, and their roll calls take time.
// The world keeps only to what docs/failover.md asks:
//
//   - a standby that is meant to take over is promoted while the primary is down;
//   - after a drill's promotion the primary runs on for longestBlink, and a node that reaches the drill reaches it too;
//   - a primary comes back with an old or empty disk only while a standby is ahead of that, and no other disk is a primary's;
//   - a rebuild or a restore takes longer than a roll call may;
//   - the operator names only the true primary.

var modelHosts = []string{"a", "b", "c"}

const modelTimeout = 5 * time.Second

type disk struct {
	system   string
	timeline uint64
	rows     []int
	standby  bool
}

// end makes rows of unlike lengths, so that two branches seldom end at the same place.
func (d disk) end() uint64 {
	lsn := 1
	for _, row := range d.rows {
		lsn += 1000 + row*row%997
	}
	return uint64(lsn)
}

type modelServer struct {
	disk
	address string
	started string // "" while it is down
	born    time.Time
	resumed Resumption
	lag     int    // it replicates at one in so many chances
	shown   uint64 // the timeline in its control file
	backups []disk
}

type modelNode struct {
	memory   Memory
	earlier  []Memory
	hosts    []string
	cut      map[string]bool
	paused   bool
	uses     string   // the run on which it has backends
	roll     []Report // so far
	seen     []int    // the rows at its latest check
	careless bool     // it has had a short list, so nothing is promised of its own rows
}

// chooser is Choose, or a version that breaks a rule.
type chooser func(*world, Memory, []Report, Orders) Choice

type world struct {
	*rand.Rand
	choose  chooser
	now     time.Time
	serial  int
	servers []*modelServer
	nodes   []*modelNode
	primary *modelServer // the true one; nil while only a standby has its rows
	heir    *modelServer // that standby
	story   []string
	fault   string
	counts  map[Evidence]int
}

func newWorld(seed uint64, choose chooser, counts map[Evidence]int) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), choose: choose, now: time.Unix(1e9, 0), counts: counts}
	for i, address := range modelHosts {
		w.servers = append(w.servers, &modelServer{disk: disk{system: "home", timeline: 1, standby: i > 0}, address: address})
		w.nodes = append(w.nodes, &modelNode{hosts: modelHosts, cut: map[string]bool{}})
		w.start(w.servers[i])
	}
	w.primary = w.servers[0]
	w.primary.backups = []disk{w.primary.disk}
	return w
}

func (w *world) tell(format string, args ...any) {
	w.story = append(w.story, fmt.Sprintf(format, args...))
}

func (w *world) unique() int { w.serial++; return w.serial }

func (w *world) at(address string) *modelServer { return w.servers[slices.Index(modelHosts, address)] }

func (w *world) start(s *modelServer) {
	s.shown, s.lag = 0, []int{1, 1, 30}[w.IntN(3)]
	s.started, s.born, s.resumed = fmt.Sprint("run ", w.unique()), w.now, Resumption{s.end(), s.end(), w.IntN(2) == 0}
}

func (w *world) promote(s *modelServer) {
	s.standby, s.timeline, s.resumed = false, s.timeline+1, Resumption{LSN: s.end(), XID: s.end()} // with no archive, a number may come twice
}

func (w *world) primaryIsUp() bool { return w.primary != nil && w.primary.started != "" }

func (w *world) disturbServer(s *modelServer) {
	up, precious := s.started != "", s == w.primary || s == w.heir
	switch lot := w.IntN(10); {
	case lot < 4 && !up:
		w.tell("start %s", s.address)
		w.start(s)
	case lot < 2, lot < 4 && s == w.primary:
		w.tell("stop %s", s.address)
		s.started, s.backups = "", append(s.backups, s.disk)
	case lot < 8 && up && s.standby && !w.primaryIsUp():
		w.tell("fail over to %s", s.address)
		w.promote(s)
		w.primary, w.heir = s, nil
	case lot == 4 && up && s.standby:
		w.drill(s)
	case lot < 9 && !precious && w.primaryIsUp():
		w.tell("rebuild %s", s.address)
		s.disk, s.standby, w.now = w.primary.disk, true, w.now.Add(modelTimeout)
		w.start(s)
	case lot >= 7 && !up && s != w.heir && (w.primary != nil || s.standby):
		w.restore(s)
	}
}

func (w *world) restore(s *modelServer) {
	old := disk{system: fmt.Sprint("empty ", w.unique()), timeline: 1}
	if i := w.IntN(len(s.backups) + 1); i < len(s.backups) {
		old = s.backups[i]
	}
	if s == w.primary {
		heir := slices.IndexFunc(w.servers, func(o *modelServer) bool { return o.standby && o.system == s.system && len(o.rows) > len(old.rows) })
		if heir < 0 || slices.ContainsFunc(w.servers, func(o *modelServer) bool { return o != s && !o.standby }) {
			return
		}
		w.primary, w.heir = nil, w.servers[heir]
	} else if w.primary == nil {
		return
	}
	w.tell("restore %s to %+v", s.address, old)
	s.disk, w.now = old, w.now.Add(modelTimeout)
}

func (w *world) drill(s *modelServer) {
	if slices.ContainsFunc(w.nodes, func(n *modelNode) bool { return n.cut[w.primary.address] && !n.cut[s.address] && !n.paused }) {
		return
	}
	w.tell("promote %s for a drill", s.address)
	w.promote(s)
	for began := w.now; w.now.Sub(began) <= longestBlink; w.now = w.now.Add(time.Second) {
		for _, n := range w.nodes {
			for range n.hosts {
				w.work(n)
			}
		}
	}
}

func isPrefix(start, all []int) bool {
	return len(start) <= len(all) && slices.Equal(start, all[:len(start)])
}

func (w *world) replicate(s *modelServer) {
	if p := w.primary; w.primaryIsUp() && s.standby && s.started != "" && w.IntN(s.lag) == 0 && s.system == p.system && s.timeline <= p.timeline && isPrefix(s.rows, p.rows) {
		if s.shown = cmp.Or(s.shown, s.timeline); w.IntN(20) == 0 {
			s.shown = 0
		}
		s.rows, s.timeline = p.rows, p.timeline
	}
}

func (w *world) disturbNode(n *modelNode) {
	name, host := slices.Index(w.nodes, n), modelHosts[w.IntN(len(modelHosts))]
	switch lot := w.IntN(12); {
	case n.paused || len(n.cut) > 0 && lot < 6:
		w.tell("heal node %d", name)
		n.paused, n.cut = false, map[string]bool{}
	case lot < 2:
		w.tell("cut node %d off from %s", name, host)
		n.cut[host] = true
	case lot < 3, lot >= 10:
		w.tell("pause node %d", name)
		n.paused = true
	case lot < 5:
		w.tell("restart node %d", name)
		*n = modelNode{hosts: modelHosts, cut: n.cut}
	case lot < 7 && len(n.earlier) > 0:
		w.tell("restart node %d with old memory", name)
		n.memory, n.uses, n.roll, n.seen = n.earlier[w.IntN(len(n.earlier))], "", nil, nil
	case lot == 7 && name == 0:
		w.tell("restart node %d with only %s", name, host)
		*n = modelNode{hosts: []string{host}, cut: n.cut, careless: true}
	case lot < 10 && n.uses == "" && w.primaryIsUp():
		w.tell("name the primary on node %d", name)
		var reports []Report
		for _, address := range n.hosts {
			reports = append(reports, w.ask(n, address))
		}
		w.conclude(n, reports, Orders{Named: w.primary.address})
	}
}

func (w *world) ask(n *modelNode, address string) Report {
	w.now = w.now.Add(time.Millisecond)
	s, r := w.at(address), Report{Run: Run{Place: Place{Address: address}}, State: Silent, Asked: w.now}
	if s.started == "" || n.cut[address] {
		return r
	}
	r.Run, r.State, r.LSN = Run{Place{address, s.system, s.timeline}, s.started}, Standby, s.end()
	if r.Replay = (Replay{s.resumed.LSN, s.resumed.LSN, fmt.Sprint(s.resumed.LSN)}); s.standby {
		r.Replay = Replay{r.LSN, r.LSN, fmt.Sprint(r.LSN)}
	}
	if r.Streams = true; s.standby && s.shown != 0 {
		r.Timeline = s.shown
	} else if !s.standby {
		r.State, r.Answered, r.Born, r.Resumed = Writable, w.now, s.born, s.resumed
		r.Witnessed = slices.ContainsFunc(w.nodes, func(o *modelNode) bool {
			return o.uses == s.started && o.memory.mayTestify(o.hosts) && slices.Equal(o.hosts, n.hosts)
		})
	}
	return r
}

func (w *world) conclude(n *modelNode, reports []Report, orders Orders) {
	choice := w.choose(w, n.memory, reports, orders)
	if n.roll = nil; choice.Again {
		n.roll = slices.DeleteFunc(reports, func(r Report) bool { return r.Address != choice.Candidate })
		return
	} else if choice.Evidence != "" {
		w.tell("node %d takes %s, as %s", slices.Index(w.nodes, n), choice.Memory.Address, choice.Evidence)
		w.counts[choice.Evidence]++
		if rows := w.at(choice.Memory.Address).rows; choice.Evidence == Watched && !isPrefix(n.seen, rows) && w.at(choice.Memory.Address).started == choice.Memory.Started {
			w.fault = "that lacks rows which the node has seen:\n" + strings.Join(w.story, "\n")
		}
		n.uses, n.seen = choice.Memory.Started, nil
	}
	n.earlier, n.memory = append(n.earlier, n.memory), choice.Memory
}

// work is a login of a roll call, or else a row, a health check and a scout.
func (w *world) work(n *modelNode) {
	if n.paused {
		return
	}
	if n.uses != "" && (w.at(n.memory.Address).started != n.uses || n.cut[n.memory.Address] || n.memory.Contested) {
		n.uses = ""
	}
	if len(n.roll) > 0 && w.now.Sub(n.roll[0].Asked) > modelTimeout {
		n.roll = nil
	}
	if n.uses == "" {
		left := slices.DeleteFunc(slices.Clone(n.hosts), func(address string) bool {
			return slices.ContainsFunc(n.roll, func(r Report) bool { return r.Address == address })
		})
		if n.roll = append(n.roll, w.ask(n, left[w.IntN(len(left))])); len(left) == 1 {
			w.conclude(n, n.roll, Orders{})
		}
		return
	}
	s := w.at(n.memory.Address)
	if s != w.primary && !n.careless && w.fault == "" {
		w.fault = fmt.Sprintf("node %d confirms a row on %s, after:\n%s", slices.Index(w.nodes, n), s.address, strings.Join(w.story, "\n"))
	}
	if s == w.primary && w.IntN(4) == 0 {
		s.rows = append(slices.Clip(s.rows), w.unique())
	}
	last := Commit{Position: Position{s.timeline, s.end()}, Horizon: s.end()}
	n.memory.Progress, n.seen = Progress{Seen: last, Confirmed: last, Alive: w.now}, s.rows
	var reports []Report
	for _, address := range n.hosts {
		if address != s.address {
			reports = append(reports, w.ask(n, address))
		}
	}
	n.memory = n.memory.note(append(reports, w.ask(n, s.address)), false)
}

// play returns the first broken promise of a seed, or "".
func play(seed uint64, choose chooser, counts map[Evidence]int) string {
	w := newWorld(seed, choose, counts)
	unrest := 5 + w.IntN(40) // in calm worlds the nodes see much, and in wild ones little
	for step := 0; step < 400 && w.fault == ""; step++ {
		w.now = w.now.Add(time.Duration(1+w.IntN(200)) * time.Millisecond)
		server, node := w.servers[w.IntN(len(w.servers))], w.nodes[w.IntN(len(w.nodes))]
		switch lot := w.IntN(100); {
		case lot < unrest:
			w.disturbServer(server)
		case lot < unrest+unrest/3:
			w.disturbNode(node)
		default:
			w.replicate(server)
			w.work(node)
		}
	}
	return w.fault
}

const modelSeeds = 1500

func TestNoNodeConfirmsARowOnTheWrongServer(t *testing.T) {
	t.Parallel()
	counts := map[Evidence]int{}
	for seed := range uint64(modelSeeds) {
		if fault := play(seed, func(_ *world, m Memory, r []Report, o Orders) Choice { return Choose(m, r, o) }, counts); fault != "" {
			t.Fatalf("seed %d: %s", seed, fault)
		}
	}
	for _, evidence := range []Evidence{AllAnswered, Watched, Witnessed, Named} {
		if t.Logf("%s: %d", evidence, counts[evidence]); counts[evidence] < modelSeeds/10 {
			t.Error("that is too seldom to be tested")
		}
	}
}

// Each of these keeps one fact from Choose, which is as if it lacked the rule that reads it.
var brokenRules = map[string]func(*world, *Memory, *Report, *Orders){
	"silence counts for nothing": func(_ *world, _ *Memory, _ *Report, o *Orders) { o.Fenced = true },
	"a standby may be ahead": func(_ *world, _ *Memory, r *Report, _ *Orders) {
		if r.State == Standby {
			r.LSN, r.Replay = 0, Replay{}
		}
	},
	"a standby may be of another cluster": func(_ *world, _ *Memory, r *Report, _ *Orders) {
		if r.State == Standby {
			r.System, r.Timeline, r.LSN = "", 0, 0
		}
	},
	"an answer from before the candidate's counts": func(_ *world, _ *Memory, r *Report, _ *Orders) { r.Answered = time.Time{} },
	"a node with another list is a witness": func(w *world, _ *Memory, r *Report, _ *Orders) {
		r.Witnessed = r.State == Writable && slices.ContainsFunc(w.nodes, func(n *modelNode) bool { return n.uses == r.Started })
	},
	"a standby that was seen long ago counts": func(_ *world, m *Memory, r *Report, _ *Orders) {
		if s, seen := m.Others[r.Address]; seen {
			s.Harmless = r.Asked
			m.Others[r.Address] = s
		}
	},
	"any standby has followed the primary": func(_ *world, m *Memory, r *Report, _ *Orders) {
		if s, seen := m.Others[r.Address]; seen {
			if s.Follows = m.Started; s.Standby && r.State == Writable {
				r.Timeline = m.Timeline + 1
			}
			m.Others[r.Address] = s
		}
	},
	"a drill counts as a failover": func(_ *world, m *Memory, r *Report, _ *Orders) {
		if s, seen := m.Others[r.Address]; seen {
			s.Beside, s.Blinked = false, false
			m.Others[r.Address] = s
		}
	},
}

func TestModelCatchesBrokenRules(t *testing.T) {
	t.Parallel()
	for name, breakRule := range brokenRules {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			broken := func(w *world, m Memory, reports []Report, o Orders) Choice {
				m.Others, reports = maps.Clone(m.Others), slices.Clone(reports)
				for i := range reports {
					breakRule(w, &m, &reports[i], &o)
				}
				return Choose(m, reports, o)
			}
			for seed := range uint64(modelSeeds) {
				if play(seed, broken, map[Evidence]int{}) != "" {
					t.Log("caught by seed ", seed)
					return
				}
			}
			t.Error("no seed catches it")
		})
	}
}
