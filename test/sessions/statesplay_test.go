package sessions

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// After a fault each client of the table in states_test.go is told, or goes on exactly as an undisturbed direct one.
// Either way its stored rows are those that its replies imply.
func TestStatesByFaults(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) { playStates(t, install, transactionStates) })
}

func TestMergedReadsByFaults(t *testing.T) {
	t.Parallel()
	playStates(t, harness.Newest(t).Install, ridingStates, allRide)
}

func playStates(t *testing.T, install localpg.Install, states []transactionState, args ...string) {
	cells := rehearse(t, harness.Shared(t, install), states)
	for _, f := range faults {
		for _, when := range f.timings {
			t.Run(f.name+"/"+string(when), func(t *testing.T) {
				t.Parallel()
				reportCells(t, f.name+"/"+string(when)+"/", cells, newFaultStage(t, install, args...).play(t, cells, f, when))
			})
		}
	}
}

// reportCells sets what went wrong, by the cells' names, beside openBugs.
func reportCells(t *testing.T, prefix string, cells []cell, wrong map[string]string) {
	for _, bug := range openBugs {
		matches, before := regexp.MustCompile("^("+bug.cells+")$").MatchString, len(wrong)
		maps.DeleteFunc(wrong, func(name, _ string) bool { return matches(prefix + name) })
		applies := slices.ContainsFunc(cells, func(c cell) bool { return matches(prefix + c.name()) })
		if applies && len(wrong) == before && !bug.byChance {
			t.Errorf("no cell of %q fails here: take it off openBugs", bug.cells)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(wrong)) {
		t.Errorf("%s%s: %s", prefix, name, wrong[name])
	}
}

// cell is one client's requests, with what a direct one gets.
type cell struct {
	holding  holding
	state    transactionState
	requests []request
	struck   int // the first request after the fault
	shown    int // the one that shows what the client holds
}

type request struct {
	step    harness.Step
	replies harness.Transcript
	stored  []string // the client's committed rows after it
}

func (c cell) name() string { return c.holding.name + "/" + c.state.name }

func (c cell) rowsSQL() string {
	return "SELECT v FROM keyless WHERE v LIKE '" + c.name() + "/%' ORDER BY v"
}

// rehearse plays every cell directly, with no fault.
func rehearse(t *testing.T, pg *harness.Postgres, states []transactionState) (cells []cell) {
	createRoles(t, pg)
	db := pg.NewDatabase(t, schema).As("app", "")
	client, watcher := db.Dial(t), db.Dial(t)
	for _, h := range holdings {
		for _, state := range states {
			c := cell{holding: h, state: state, struck: 1 + len(state.before), shown: 1 + len(state.before) + len(state.after)}
			for i, text := range slices.Concat([]string{h.make}, state.before, state.after, []string{h.show, addRow}) {
				text, fails := strings.CutPrefix(strings.ReplaceAll(text, "ROW", c.row(i)), "! ")
				r := request{step: harness.Query(text)}
				if messages, ok := strings.CutPrefix(text, "> "); ok {
					r.step = parseMessages(t, messages)
				}
				if r.replies = client.Do(r.step); r.replies.Failed() != fails {
					t.Fatalf("%s: the table is wrong about %s:\n%v", c.name(), text, r.replies)
				}
				r.stored = watcher.MustQuery(t, c.rowsSQL())
				c.requests = append(c.requests, r)
			}
			client.MustQuery(t, "DISCARD ALL")
			cells = append(cells, c)
		}
	}
	return cells
}

// faultStage has a server of its own, and a backend for each cell.
type faultStage struct {
	stage
	server *harness.Postgres
	link   *faultlink.Relay
	admin  *harness.Client
}

func newFaultStage(t *testing.T, install localpg.Install, args ...string) *faultStage {
	backends := fmt.Sprint(3 * len(holdings) * len(transactionStates))
	settings := map[string]string{"fsync": "off", "max_connections": "1000", "max_locks_per_transaction": "10", "track_commit_timestamp": "on"}
	s := &faultStage{server: harness.StartPostgres(t, localpg.Options{Install: install, Settings: settings})}
	createRoles(t, s.server)
	s.server.Admin().Exec(t, "CREATE ROLE alone LOGIN IN ROLE app", schema)
	var err error
	s.link, err = faultlink.Start(s.server.Addr)
	harness.Must(t, err)
	t.Cleanup(s.link.Close)
	s.proxy = harness.StartProxy(t, s.server.Admin().Via(s.link.Addr()).URL(),
		append(args, "--max-backends", backends, "--busy-backends", backends, "--pause-timeout", "200ms", "--own-backend", "alone")...)
	s.proxied, s.admin = s.server.Admin().As("app", "").Via(s.proxy.Addr), s.server.Admin().Dial(t)
	return s
}

// play returns what went wrong, by the cells' names.
func (s *faultStage) play(t *testing.T, cells []cell, f fault, when timing) map[string]string {
	together := len(cells)
	if when == atOnce {
		together = 1
	}
	var all []*cellClient
	for batch := range slices.Chunk(cells, together) {
		var clients []*cellClient
		for _, c := range batch {
			clients = append(clients, s.enter(t, c))
		}
		if when != atOnce {
			time.Sleep(300 * time.Millisecond) // any moment must do, so a busy machine cannot make this fail
		}
		f.strike(t, s, func() {
			for _, c := range clients {
				if c.sent = when == underWay; c.sent {
					_ = c.Send(c.requests[c.struck].step) // the replies show a close
				}
			}
		})
		var leaving sync.WaitGroup
		for _, c := range clients {
			leaving.Go(c.leave)
		}
		leaving.Wait()
		all = append(all, clients...)
	}
	watcher, wrong := s.server.Admin().Dial(t), map[string]string{}
	watcher.MustQuery(t, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'app'; LOCK keyless") // so no row comes later
	for _, c := range all {
		if verdict := c.judge(f, watcher.MustQuery(t, c.rowsSQL())); verdict != "" {
			wrong[c.name()] = fmt.Sprintf("%s\n%v", verdict, c.seen)
		}
	}
	return wrong
}

type cellClient struct {
	*harness.Client
	cell
	sent      bool               // the first request after the fault has been sent
	next      int                // the first request whose replies were not a direct client's
	told      harness.Transcript // those replies
	recovered harness.Transcript // what it then held after a ROLLBACK
	seen      harness.Transcript // all since the fault
}

// enter brings a new client to its state.
func (s *faultStage) enter(t *testing.T, c cell) *cellClient {
	db := s.proxied
	if c.holding.own {
		db = db.As("alone", "")
	}
	client := &cellClient{Client: db.Dial(t), cell: c, next: c.struck}
	for i, r := range c.requests[:c.struck] {
		if got := client.Do(r.step); got.Code() != r.replies.Code() || got.Broken() || i > 0 && !slices.Equal(got, r.replies) {
			t.Fatalf("%s: before any fault, %v got\n%v\nand directly\n%v", c.name(), r.step, got, r.replies)
		}
	}
	return client
}

// leave sends the remaining requests, up to the first that is not answered as directly.
func (c *cellClient) leave() {
	defer c.Close()
	for ; c.next < len(c.requests); c.next++ {
		r := c.requests[c.next]
		if !c.sent || c.next > c.struck {
			_ = c.Send(r.step) // the replies show a close
		}
		got := slices.DeleteFunc(c.Receive(), isCrashWarning)
		if c.seen = slices.Concat(c.seen, []string{"-> " + r.step.String()}, got); !slices.Equal(got, r.replies) {
			c.told = got
			break
		}
	}
	if c.told != nil && !c.told.Broken() && c.next <= c.shown {
		c.seen = append(c.seen, c.Query("ROLLBACK")...)
		c.recovered = c.Do(c.requests[c.shown].step)
		c.seen = append(c.seen, c.recovered...)
	}
}

// isCrashWarning reports whether a line is a crashing backend's last word, which may reach a client that goes on.
func isCrashWarning(line string) bool {
	return strings.HasPrefix(line, "NoticeResponse") && strings.Contains(line, `Routine="quickdie"`)
}

// faultCodes are the errors by which a server or a node tells of a fault. See docs/errors.md.
var faultCodes = []string{"08001", "08006", "08007", "55000", "57P01", "57P02", "57P03"}

func tellsOfAFault(replies harness.Transcript) bool {
	closed := replies.Broken() && !strings.Contains(replies.String(), "i/o timeout")
	return closed && replies.Code() == "" || slices.Contains(faultCodes, replies.Code()) && (closed || !replies.Broken())
}

// judge returns what is wrong with a client's fate.
func (c *cellClient) judge(f fault, stored []string) string {
	last := c.requests[c.next-1]
	if c.told == nil {
		switch {
		case f.ends != nil && f.ends(c.cell):
			return "it went on, though a direct client's session would have ended"
		case !slices.Equal(stored, last.stored):
			return fmt.Sprintf("it went on, but has stored %q, not %q", stored, last.stored)
		}
		return ""
	}
	r, code := c.requests[c.next], c.told.Code()
	ended := c.told.Broken() || strings.Contains(c.told.String(), `Severity="FATAL"`)
	inBlock := func(r request) bool {
		return !slices.Contains(r.replies, "ReadyForQuery I") && len(r.replies.Lines("ReadyForQuery")) > 0
	}
	mayHaveRun := code == "" || code == "08007"
	failsAsDirectly := ended && code != "" && code == r.replies.Code() // and then the connection broke
	switch {
	case !tellsOfAFault(c.told) && !failsAsDirectly:
		return fmt.Sprintf("it was not told of the fault, and directly gets\n%v\nbut got", r.replies)
	case f.spares != nil && f.spares(c.cell) && !c.sent:
		return "it should have gone on"
	case !slices.Equal(stored, last.stored) && (!mayHaveRun || !slices.Equal(stored, r.stored)):
		return fmt.Sprintf("it has stored %q, where its replies imply %q", stored, last.stored)
	case !ended && inBlock(last) && inBlock(r) && !slices.Contains(c.told, "ReadyForQuery E"):
		return "its transaction has not failed"
	case c.recovered != nil && !slices.Equal(c.recovered, c.requests[c.shown].replies) && !tellsOfAFault(c.recovered):
		return "its session went on without what it held"
	}
	return ""
}
