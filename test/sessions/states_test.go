package sessions

import (
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// The table that TestStatesByFaults plays: what a client holds, by its transaction's state, by a fault, by its timing.
// Requests are written as in scripts, and ROW is a value of that request's own.

const (
	addRow    = "INSERT INTO keyless VALUES ('ROW')"
	beginMode = "BEGIN ISOLATION LEVEL REPEATABLE READ"
	showMode  = "SHOW transaction_isolation"
	savepoint = `SAVEPOINT "s1"` // the quotes let a node answer it without a backend
	release   = `RELEASE "s1"`
)

// holding is state that a client makes ahead of its transaction.
type holding struct {
	name, make, show string
	portable         bool // it outlasts any backend
	knowsID          bool // make returns the ID of its process
	own              bool // it logs in as a role in own-backend
}

var holdings = []holding{
	{name: "nothing", make: "SELECT 1", show: "SELECT 1", portable: true},
	{name: "setting", make: "SET work_mem = '7MB'", show: "SHOW work_mem", portable: true},
	{name: "role", make: "SET ROLE other", show: "SELECT current_user", portable: true},
	{name: "statement", make: "> P s SELECT 7 | S", show: "> B s | E | S", portable: true},
	{name: "lastval", make: "SELECT nextval('spare')", show: "SELECT lastval() > 0"},
	{name: "temporary table", make: "CREATE TEMP TABLE scratch ()", show: "SELECT count(*) FROM scratch"},
	{name: "lock", make: "SELECT pg_advisory_lock_shared(1)", show: "SELECT pg_advisory_unlock_shared(1)"},
	{name: "cursor", make: "DECLARE c CURSOR WITH HOLD FOR SELECT 7", show: "FETCH c"},
	{name: "channel", make: "LISTEN news", show: "SELECT pg_listening_channels()"},
	{name: "process ID", make: "SELECT pg_backend_pid()", show: "SELECT 1", knowsID: true},
	{name: "own backend", make: "SET work_mem = '7MB'", show: "SHOW work_mem", own: true},
}

// transactionState is reached by the requests before a fault, and left by those after it.
type transactionState struct {
	name          string
	before, after []string
}

var transactionStates = []transactionState{
	{"idle", nil, []string{addRow}},
	{"begun", []string{beginMode}, []string{addRow, showMode, "COMMIT"}},
	{"begun with a savepoint", []string{"BEGIN", savepoint}, []string{addRow, release, "COMMIT"}},
	{"local setting", []string{"BEGIN", "SET LOCAL lock_timeout = 70000"}, []string{addRow, "SHOW lock_timeout", "COMMIT"}},
	{"written", []string{"BEGIN", addRow}, []string{addRow, "COMMIT"}},
	{"about to commit", []string{"BEGIN", addRow}, []string{"COMMIT"}},
	{"failed", []string{"BEGIN", addRow, "! SELECT 1/0"}, []string{"! " + addRow, "COMMIT"}},
	{"failed behind a savepoint", []string{"BEGIN", addRow, savepoint, "! SELECT 1/0"}, []string{`ROLLBACK TO "s1"`, addRow, "COMMIT"}},
	{"chained", []string{beginMode, addRow, "COMMIT AND CHAIN"}, []string{addRow, showMode, "COMMIT"}},
	{"chained with a savepoint", []string{"BEGIN", addRow, "COMMIT AND CHAIN", savepoint}, []string{addRow, release, "COMMIT"}},
	{"chained by a rollback", []string{beginMode, addRow, "ROLLBACK AND CHAIN"}, []string{addRow, showMode, "COMMIT"}},
	{"chained by a BEGIN", []string{"BEGIN", addRow, "COMMIT; " + beginMode}, []string{addRow, showMode, "COMMIT"}},
	{"suspended portal", []string{"BEGIN", "> P - VALUES (1), (2) | B -@p | E p 1 | S"}, []string{"> E p 1 | S", addRow, "COMMIT"}},
	{"amid a pipeline", []string{"> P - " + addRow + " | B | E | H"}, []string{"> P - " + addRow + " | B | E | S"}},
}

// ridingStates are played on a node that merges every read it can, so that a fault meets one in its convoy.
var ridingStates = []transactionState{
	{"reading", nil, []string{"SELECT count(*) FROM keyless WHERE v = 'ROW'", addRow, "SELECT count(*) FROM keyless WHERE v = 'ROW'"}},
}

// timing says when a fault comes.
type timing string

const (
	atOnce   timing = "at once"   // right behind a client's last reply; so each client gets a fault of its own
	atRest   timing = "at rest"   // once the node's short timers have fired
	underWay timing = "under way" // like atRest, but each client sends its next request at the fault's call of proceed
)

type fault struct {
	name    string
	timings []timing
	strike  func(t *testing.T, s *faultStage, proceed func())
	ends    func(cell) bool // those that must be told; nil for none
	spares  func(cell) bool // those that must go on, unless they have a request under way; nil for none
}

func isIdle(c cell) bool         { return c.state.before == nil }
func isIdlePortable(c cell) bool { return isIdle(c) && c.holding.portable }

func holdsNoWork(c cell) bool { return isIdle(c) || strings.HasPrefix(c.state.name, "chained") }

var faults = []fault{
	{
		name: "backends terminated", timings: []timing{atOnce, atRest, underWay},
		ends: func(c cell) bool { return c.holding.knowsID || c.holding.own },
		strike: func(t *testing.T, s *faultStage, proceed func()) {
			const ofClients = "FROM pg_stat_activity WHERE usename IN ('app', 'alone')"
			proceed()
			ended := s.admin.MustQuery(t, "SELECT pid, pg_terminate_backend(pid) "+ofClients)
			pids := strings.NewReplacer("|t", "", "|f", "").Replace(strings.Join(ended, ","))
			harness.Eventually(t, "the backends to end", func() bool {
				return s.admin.MustQuery(t, "SELECT "+ofClients+" AND pid = ANY ('{"+pids+"}')") == nil
			})
		},
	},
	{
		name: "links cut", timings: []timing{atRest, underWay}, spares: isIdlePortable,
		strike: func(_ *testing.T, s *faultStage, proceed func()) { proceed(); s.link.CutAll() },
	},
	{
		name: "server crashed", timings: []timing{atRest, underWay}, spares: isIdlePortable,
		strike: func(t *testing.T, s *faultStage, proceed func()) {
			harness.AwaitCheck(t, s.server.Admin())
			proceed()
			harness.Must(t, s.server.Crash())
			s.restart(t)
		},
	},
	{
		name: "pause", timings: []timing{atRest, underWay}, spares: holdsNoWork,
		strike: func(t *testing.T, s *faultStage, proceed func()) { s.inPause(t, proceed) },
	},
	{
		name: "restart in a pause", timings: []timing{atRest, underWay},
		spares: func(c cell) bool { return holdsNoWork(c) && c.holding.portable },
		strike: func(t *testing.T, s *faultStage, proceed func()) { s.inPause(t, func() { proceed(); s.restart(t) }) },
	},
	{
		name: "drain", timings: []timing{atRest, underWay},
		strike: func(t *testing.T, s *faultStage, proceed func()) {
			proceed()
			s.proxy.Signal(t, syscall.SIGTERM)
			s.proxy.AwaitLog(t, "draining")
		},
	},
}

// openBugs has the only cells that may fail.
var openBugs = []struct {
	cells    string // a pattern for "fault/timing/holding/state"; under each of its faults and timings some cell must fail
	byChance bool   // unless that takes a race
}{}

func (s *faultStage) inPause(t *testing.T, act func()) {
	console := s.console(t)
	console.MustQuery(t, "PAUSE")
	act()
	console.MustQuery(t, "RESUME")
}

// restart returns once the node has met the restarted server.
func (s *faultStage) restart(t *testing.T) {
	harness.Must(t, s.server.Restart(t.Context()))
	harness.Eventually(t, "the next generation", func() bool { return s.gauge(t, "pgcarpool_primary_generation") > 1 })
}

func (c cell) row(request int) string { return c.name() + "/" + strconv.Itoa(request) }
