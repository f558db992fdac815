package main

import (
	"cmp"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const allFaults = "kill,drain,pause,cut,sever,hold,flaky,terminate,crash,standby,failover,ddl,console,stall,return,restore," +
	"orphan,bounce,upgrade,finish,successor,misfit,reload,evict,cancel,crowd,freeze,lag,read-only,pause-all,restart-all,switchover"

// changes keep what the clients' statements mean. Each may be cut short, and run again.
var changes = [][]string{
	{"ALTER TABLE @ ADD IF NOT EXISTS extra int DEFAULT 5", "ALTER TABLE @ DROP extra"},
	{"CREATE OR REPLACE TRIGGER extra BEFORE INSERT ON @ FOR EACH ROW EXECUTE FUNCTION keep()", "DROP TRIGGER extra ON @"},
	{"ALTER TABLE @ DROP CONSTRAINT IF EXISTS extra, ADD CONSTRAINT extra CHECK (code >= 0) NOT VALID", "ALTER TABLE @ DROP CONSTRAINT extra"},
	{"CREATE INDEX CONCURRENTLY IF NOT EXISTS @_extra ON @ (code) WHERE code < 0", "DROP INDEX CONCURRENTLY @_extra"},
	{"BEGIN; ALTER TABLE @ RENAME TO moved; SELECT pg_sleep(0.1); ALTER TABLE moved RENAME TO @; COMMIT"},
	{"BEGIN; LOCK @ IN SHARE MODE; SELECT pg_sleep(0.3); COMMIT"},
	{"BEGIN; SELECT FROM parent WHERE id = 7 FOR UPDATE; SELECT pg_sleep(0.3); COMMIT"},
	{"ALTER SEQUENCE @_id_seq INCREMENT 2", "ALTER SEQUENCE @_id_seq INCREMENT 1"},
	{"CREATE OR REPLACE TRIGGER other BEFORE UPDATE ON @ FOR EACH ROW EXECUTE FUNCTION keep_apart()", "DROP TRIGGER other ON @"},
	{"ALTER TABLE tally DROP CONSTRAINT IF EXISTS unfolded, ADD CONSTRAINT unfolded CHECK (n > 0) NOT VALID", "ALTER TABLE tally DROP CONSTRAINT unfolded"},
	{"BEGIN; SELECT FROM score WHERE code = 1 FOR UPDATE; SELECT pg_sleep(0.3); COMMIT"},
	{"BEGIN; SELECT FROM tally ORDER BY code DESC LIMIT 1 FOR UPDATE; SELECT pg_sleep(0.3); COMMIT"},
	{"ANALYZE @"}, {"VACUUM FULL parent, claim"}, {"GRANT SELECT ON @ TO PUBLIC", "REVOKE SELECT ON @ FROM PUBLIC"},
}

// An injector runs rounds of one to three overlapping faults, and lets the cluster recover after each.
type injector struct {
	*cluster
	record      *record
	recordLock  sync.Mutex
	resumes     []*resume // under that lock
	versionLock sync.Mutex
	version     int
}

func (in *injector) run(random *rand.Rand, end time.Duration) {
	for in.recover(); now() < end; {
		time.Sleep(*calm + time.Duration(300+random.IntN(1000))*time.Millisecond)
		if *faults == "" {
			continue
		}
		var running sync.WaitGroup
		surging.Store(random.IntN(2) == 0)
		first, favourite := len(in.record.Faults), random.IntN(len(in.nodes))
		for range pick(random, 1, 1, 2, 2, 3) {
			f := &fault{Name: pick(random, strings.Split(*faults, ",")...), Node: pick(random, favourite, random.IntN(len(in.nodes))), From: now()}
			in.record.Faults = append(in.record.Faults, f)
			own := rand.New(rand.NewPCG(random.Uint64(), 0))
			running.Go(func() { in.inject(f, own) })
			time.Sleep(time.Duration(random.IntN(pick(random, 20, 400))) * time.Millisecond)
		}
		running.Wait()
		round := in.record.Faults[first:]
		surging.Store(false)
		in.recover()
		time.Sleep(time.Second)
		for _, f := range round {
			if f.To = now(); f.Name == "drain" && f.Detail != "" && len(round) == 1 {
				f.Failed = "P103"
			} else if f.Error != "" && len(round) == 1 {
				f.Failed = f.Judged
			}
			log.Printf("%6.2f to %6.2f s: %s, node %d %s %s", f.From.Seconds(), f.To.Seconds(), f.Name, f.Node, f.Detail, f.Error)
		}
		rounds.Add(1)
		in.sweep("5s")
	}
}

func (in *injector) recover() {
	in.awaitStandby()
	for i, n := range in.nodes {
		f := &fault{Name: "kill", Node: i, From: now(), Detail: "it did not become ready", Failed: "P66"}
		asked := false
		if until(func() bool {
			if !asked && now() > f.From+15*time.Second && n.asksForOperator() { // though all hosts answer
				asked = true
				in.record.Faults = append(in.record.Faults, &fault{Name: "count", Node: i, From: now(), Detail: "it asks for USE", Failed: "P192"})
				in.use(n)
			}
			return len(n.exit) > 0 || n.ready()
		}) && len(n.exit) == 0 {
			continue
		}
		if len(n.exit) > 0 {
			f.Detail, f.Failed = "it ended by itself", "P109"
		}
		n.signalAll(syscall.SIGKILL)
		log.Printf("node %d: %v", i, <-n.exit)
		n.start()
		f.To = now()
		in.record.Faults = append(in.record.Faults, f)
	}
}

func (in *injector) inject(f *fault, random *rand.Rand) {
	n, span := in.nodes[f.Node], *shortest+time.Duration(random.IntN(pick(random, 100, 1500, 1500, int(longest.Milliseconds()))))*time.Millisecond
	during := func(counter *atomic.Int32, last func()) {
		counter.Add(1)
		time.Sleep(span)
		last()
		counter.Add(-1)
	}
	switch f.Name {
	case "kill", "drain":
		n.Lock()
		defer n.Unlock()
		if len(n.exit) > 0 {
			return
		}
		process := n.process.Load()
		_ = process.Signal(map[string]syscall.Signal{"kill": syscall.SIGKILL, "drain": syscall.SIGTERM}[f.Name])
		overdue := time.AfterFunc(patience, func() { _ = process.Kill() })
		if err := <-n.exit; err != nil && f.Name == "drain" {
			f.Detail = err.Error()
		}
		overdue.Stop()
		if !until(func() bool { return len(n.members()) == 0 }) {
			f.Failed, f.Detail = "P154", "a process outlives the first"
			n.signalAll(syscall.SIGKILL)
		}
		time.Sleep(span / 8)
		n.start()
	case "pause":
		target := -n.process.Load().Pid
		if f.Detail = span.String(); random.IntN(2) == 0 {
			if pids := n.members(); len(pids) > 1 {
				target, f.Detail = pick(random, pids...), f.Detail+", one process"
			}
		}
		kill(target, syscall.SIGSTOP)
		time.Sleep(span)
		kill(target, syscall.SIGCONT)
	case "cut": // what was held is lost: requests, or the replies to commits
		span /= 20
		during(pick(random, &n.holdUp, &n.holdDown, &n.holdDown), n.cut)
	case "sever": // and no new link can be made
		f.Detail = span.String()
		n.severed.Add(1)
		n.cut()
		time.Sleep(span)
		n.severed.Add(-1)
	case "hold":
		during(pick(random, &n.holdUp, &n.holdDown), func() { f.Detail = span.String() })
	case "console", "upgrade", "finish", "successor", "misfit", "reload", "evict":
		in.steer(f, random, span)
	case "flaky":
		during(&n.flaky, func() { f.Detail = span.String() })
	case "drop", "lossy", "drop-clients":
		in.dropPackets(f, random, span)
	default:
		f.Node = -1
		in.injectServer(f, random, span)
	}
}

// backends lacks the last part of its condition.
const backends = " FROM pg_stat_activity WHERE backend_type = 'client backend' AND application_name <> 'campaign' AND "

func (in *injector) injectServer(f *fault, random *rand.Rand, span time.Duration) {
	if slices.Contains([]string{"crash", "failover", "stall", "freeze", "return", "restore", "orphan", "late-fence", "read-only", "bounce", "pause-all", "restart-all", "switchover"}, f.Name) {
		in.primaryLock.Lock()
		defer in.primaryLock.Unlock()
	}
	if slices.Contains([]string{"standby", "lag", "late-fence", "read-only", "failover", "return", "restore", "orphan", "pause-all", "restart-all", "switchover"}, f.Name) {
		in.standbyLock.Lock()
		defer in.standbyLock.Unlock()
	}
	primary, others := in.primary.Load(), in.standbys()
	switch f.Name {
	case "pause-all", "restart-all", "switchover":
		in.pauseAll(f, random, span)
	case "terminate":
		in.terminate(f, random, span)
	case "cancel":
		in.cancel(f, random, span)
	case "freeze":
		in.freeze(f, random, span)
	case "crowd":
		in.crowd(span)
	case "crash":
		if f.Detail = pick(random, "immediate", "immediate", "fast", "one backend"); f.Detail != "one backend" {
			try(in.control(primary, "stop", "-m", f.Detail))
			time.Sleep(span / 4)
			in.startServer(primary)
		} else if rows, _ := in.sql("SELECT pid" + backends + "true LIMIT 1"); len(rows) > 0 {
			kill(must(strconv.Atoi(string(rows[0][0]))), syscall.SIGKILL)
			time.Sleep(200 * time.Millisecond)
			until(func() bool { _, err := in.sql("SELECT"); return err == nil })
		}
	case "standby":
		away := pick(random, others, others[:1], others[len(others)-1:])
		if f.Detail = fmt.Sprint(away, span); len(away) < len(others) {
			f.Name = "spare" // the quorum holds
		}
		in.crash(away...)
		time.Sleep(span)
		for _, server := range away {
			in.startServer(server)
		}
	case "failover":
		in.failOver(f, random, span)
		in.makeStandby(primary)
	case "late-fence": // with one standby, the old primary can confirm nothing meanwhile
		f.Detail = span.String()
		if in.awaitStandby(); *standbys > 1 {
			try(fmt.Errorf("late-fence needs -standbys 1"))
		}
		in.promote()
		time.Sleep(span)
		try(in.control(primary, "stop", "-m", "immediate"))
		in.makeStandby(primary)
	case "read-only":
		f.Detail = span.String()
		for _, text := range []string{"default_transaction_read_only = on\n", ""} {
			try(os.WriteFile(in.data(primary)+"/postgresql.auto.conf", []byte(text), 0))
			try(in.control(primary, "reload"))
			time.Sleep(span / 2)
		}
	case "lag":
		f.Detail = span.String()
		in.stall(pick(random, others...), span)
	case "return":
		in.failOver(f, random, span)
		in.bringBack(primary, span)
		in.makeStandby(primary)
	case "orphan":
		in.orphan(f, random, span, primary, others)
	case "bounce":
		in.bounce(f, 0)
	case "side":
		in.disturbSide(f, random, span)
	case "restore":
		in.restoreStandby(pick(random, others...), span)
	case "stall":
		f.Detail = span.String()
		in.stall(primary, span)
	case "ddl":
		in.migrate(random, span)
	default:
		try(fmt.Errorf("no fault is called %q", f.Name))
	}
}

// terminate ends backends.
func (in *injector) terminate(f *fault, random *rand.Rand, span time.Duration) {
	f.Detail = pick(random, "true", "random() < 0.2", "state = 'active'", "state = 'idle in transaction'", "application_name LIKE 'pgcarpool node %'")
	for end := now() + span/4; now() < end; time.Sleep(50 * time.Millisecond) {
		in.attempt("SELECT pg_terminate_backend(pid)" + backends + f.Detail)
	}
}

// cancel stops their statements.
func (in *injector) cancel(f *fault, random *rand.Rand, span time.Duration) {
	f.Detail = pick(random, "true", "random() < 0.2", "state = 'active'", "wait_event = 'SyncRep'")
	for end := now() + span; now() < end; time.Sleep(20 * time.Millisecond) {
		in.attempt("SELECT pg_cancel_backend(pid)" + backends + f.Detail)
	}
}

// freeze stops a few server processes.
func (in *injector) freeze(f *fault, random *rand.Rand, span time.Duration) {
	if span > 4*time.Second { // from 5 s on, a half-sent flush may be ended (P71)
		f.Name = "long-freeze"
	}
	f.Detail = pick(random, "true", "state = 'active'", "application_name LIKE 'pgcarpool node %'", "application_name = 'pgcarpool flush'")
	rows, _ := in.sql("SELECT pid" + backends + f.Detail + " ORDER BY random() LIMIT 2")
	for _, row := range rows {
		kill(number(string(row[0])), syscall.SIGSTOP)
		defer kill(number(string(row[0])), syscall.SIGCONT)
	}
	time.Sleep(span)
}

// crowd has direct clients take all of the server's connections that an ordinary role may have, and each that comes free.
func (in *injector) crowd(span time.Duration) {
	for end := time.Duration(0); end == 0 || now() < end; {
		if s, _ := dial(strings.Replace(in.url(), "postgres@", "crowd@", 1), ""); s != nil {
			defer s.conn.Close()
		} else if time.Sleep(5 * time.Millisecond); end == 0 {
			end = now() + span
		}
	}
}

// orphan lets the primary go on without its standby, and then replaces it by that. Whatever was acknowledged meanwhile is lost.
func (in *injector) orphan(f *fault, random *rand.Rand, span time.Duration, primary int32, others []int32) {
	f.Detail = span.String()
	in.awaitStandby()
	in.crash(others...)
	if time.Sleep(span / 2); strings.Contains(*faults, "cancel") && random.IntN(2) == 0 {
		f.Name = "orphan-cancel"
		for end := now() + time.Second; now() < end; time.Sleep(20 * time.Millisecond) {
			in.attempt("SELECT pg_cancel_backend(pid)" + backends + "wait_event = 'SyncRep'")
		}
	}
	if random.IntN(3) == 0 { // that shows the commits which were waiting for the standby
		try(in.control(primary, "stop", "-m", "immediate"))
		in.startServer(primary)
		f.Detail += ", and a restart"
		time.Sleep(time.Second)
	}
	time.Sleep(span / 2)
	try(in.control(primary, "stop", "-m", "immediate"))
	for _, server := range others {
		in.startServer(server)
	}
	in.promote()
	in.makeStandby(primary)
}

// migrate changes definitions.
func (in *injector) migrate(random *rand.Rand, span time.Duration) {
	for end := now() + time.Second + span; now() < end; {
		table := pick(random, "log", "event", "cached", "counter", "claim")
		if *wide > 0 && random.IntN(3) > 0 {
			table = pick(random, "task", "job", "tally", "fresh", "sight", "post", "outbox", "reply", "score", "signal", "noisy", "visit")
		}
		if *readers+*unlike > 0 && random.IntN(2) == 0 {
			table = pick(random, "memo", "stamped", "task")
			in.changeDefault(pick(random, "peek", "glance"))
		}
		for _, sql := range pick(random, changes...) {
			in.attempt("SET lock_timeout = '500ms'", strings.ReplaceAll(sql, "@", table))
			time.Sleep(time.Duration(random.IntN(100)) * time.Millisecond)
		}
		in.changeDefault(table)
	}
}

// crash stops servers at once.
func (in *injector) crash(servers ...int32) {
	for _, server := range servers {
		try(in.control(server, "stop", "-m", "immediate"))
	}
}

func (in *injector) changeDefault(table string) {
	in.versionLock.Lock()
	defer in.versionLock.Unlock()
	in.version++
	sql := cmp.Or(functions(in.version)[table], fmt.Sprintf("ALTER TABLE %s ALTER version SET DEFAULT %d", table, in.version))
	if _, err := in.sql("SET lock_timeout = '500ms'", sql); err == nil {
		in.record.Defaults = append(in.record.Defaults, newDefault{table, in.version, now()})
	}
}
