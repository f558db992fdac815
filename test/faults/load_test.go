package faults

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/audit"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/load"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// crowd is a closed loop of clients on a table with no key.
type crowd struct {
	*load.Run
	rig      *rig
	workload *workload.Workload
}

func (r *rig) startCrowd(clients, payload int, nodes ...*harness.Proxy) crowd {
	spec := workload.Defaults()
	spec.Form, spec.Clients, spec.Payload, spec.Bad = "nokey", clients, payload, 0.01
	w, err := workload.New(spec)
	harness.Must(r, err)
	harness.Must(r, w.Create(r.Context(), r.db.URL()))
	config := load.Config{URL: r.db.URL(), Timeout: 2 * harness.Patience}
	for _, node := range nodes {
		config.Addrs = append(config.Addrs, node.Addr)
	}
	run, err := load.Start(r.Context(), w, config)
	harness.Must(r, err)
	c := crowd{run, r, w}
	c.awaitProgress()
	return c
}

func (c crowd) awaitProgress() {
	c.rig.Helper()
	want := c.Answered() + 3*int64(c.workload.Clients)
	harness.Eventually(c.rig, "the crowd to be answered", func() bool { return c.Answered() >= want })
}

// finish stops the crowd, shows each attempt to visit, and then audits them.
func (c crowd) finish(visit func(record.Token, *record.Attempt)) *audit.Report {
	c.rig.Helper()
	log := c.Stop()
	for _, client := range log.Clients {
		for i := range client.Attempts {
			visit(record.NewToken(client.ID, i), &client.Attempts[i])
		}
	}
	c.rig.awaitBackends(0, "backend_xid IS NOT NULL")
	report, err := audit.Check(c.rig.Context(), c.rig.db.URL(), c.workload, log)
	harness.Must(c.rig, err)
	if c.rig.Log(report); !report.Clean() {
		c.rig.Fail()
	}
	return report
}

func TestRollingRestartLeavesNothingUncertain(t *testing.T) {
	t.Run("patient limits", func(t *testing.T) { restartInTurn(t, false) })
	t.Run("default limits", func(t *testing.T) { restartInTurn(t, true) })
}

func restartInTurn(t *testing.T, defaultLimits bool) {
	r := newRig(t, harness.Newest(t))
	nodes := []*harness.Proxy{r.proxy, harness.StartProxy(t, r.db.URL()), harness.StartProxy(t, r.db.URL())}
	c := r.startCrowd(300, 200, nodes...)
	for i := range 2 * len(nodes) {
		node := nodes[i%len(nodes)]
		node.Signal(t, syscall.SIGTERM)
		if code := node.Wait(t); code != 0 {
			t.Errorf("a node ended with code %d", code)
		}
		node.DefaultLimits = defaultLimits
		node.Start(t)
		node.AwaitReady(t)
		c.awaitProgress()
	}
	report := c.finish(func(_ record.Token, a *record.Attempt) {
		if a.Code == record.CodeOf("57P01") {
			a.Outcome = record.Failed // told to leave, so the audit must not find the row
		}
	})
	if report.Uncertain > 0 {
		t.Errorf("%d rows are uncertain", report.Uncertain)
	}
}

// The database takes nothing while a crowd with large rows keeps asking.
func TestStalledDatabase(t *testing.T) {
	const clients, payload, memoryLimit = 1000, 32 << 10, 512 << 20
	const waitLimit = 40 * time.Second // docs/promises.md states 30 s
	r := newRig(t, harness.Newest(t))
	var carried, recovered sync.Map // the rows sent before the stall's end, and the links that have been answered since
	var stalling atomic.Bool
	ended, resume := context.WithCancel(t.Context())
	defer resume()
	r.setRule(func(m faultlink.Message) faultlink.Action {
		if _, late := recovered.Load(m.Link); !late {
			for token := range workload.Tokens(m.Body) {
				carried.Store(token, true)
			}
		}
		if stalling.Load() {
			if <-ended.Done(); m.Is(faultlink.ToClient, 'Z') {
				recovered.Store(m.Link, true)
			}
		}
		return faultlink.Action{}
	})
	c := r.startCrowd(clients, payload, r.proxy)
	stalling.Store(true)
	stalled := time.Since(c.Began())
	var memory float64
	// Any number of the clients may have a row in a flush, which waits for its true outcome. The others are refused
	// in waves, one for each park-timeout. The stall lasts for two, and each attempt's wait is judged below.
	refused := r.proxy.Metrics(t).Inserts("refused")
	for _, past := range []time.Duration{waitLimit, 75 * time.Second} {
		before := refused
		harness.Eventually(t, "a wave of refusals", func() bool {
			metrics := r.proxy.Metrics(t)
			memory, refused = max(memory, metrics.Sum("process_resident_memory_bytes")), metrics.Inserts("refused")
			return refused > before && time.Since(c.Began()) > stalled+past
		})
	}
	resumed := time.Since(c.Began())
	resume()
	r.proxy.AwaitReady(t)
	c.awaitProgress()

	var longest time.Duration
	report := c.finish(func(token record.Token, a *record.Attempt) {
		// A row of a flush waits for its outcome, even if that is a rollback. So does a bad row that its flush has set aside.
		_, sent := carried.Load(token)
		since := stalled
		if a.Done >= resumed && (sent || c.workload.Sent(token, a).Kind.Invalid() && a.Sent < stalled+time.Second) {
			since = resumed
		}
		longest = max(longest, a.Done-max(a.Sent, since))
	})
	t.Logf("longest wait %v, most memory %.0f MiB", longest, memory/(1<<20))
	if report.Refused == 0 || report.Uncertain > 0 || longest > waitLimit || memory == 0 || memory > memoryLimit {
		t.Error("want refusals, nothing uncertain, bounded waits and bounded memory")
	}
}

// A node answers a request, and then resets its backend before it reads the client's next row.
func TestRowBehindStalledProbesIsRefusedInTime(t *testing.T) {
	t.Parallel()
	const parkTimeout = 10 * time.Second
	r := newRig(t, harness.Newest(t), "--park-timeout", parkTimeout.String())
	client := r.dial()
	r.insertMerged(client)
	rule, hit := faultlink.Once(func(m faultlink.Message) bool {
		return m.Is(faultlink.ToClient, 'C') && string(m.Body) == "DISCARD TEMP\x00"
	}, faultlink.Action{Send: faultlink.Nothing, Then: faultlink.Freeze})
	r.setRule(rule)
	client.MustQuery(t, "CLOSE ALL; SHOW work_mem") // the answer to a query would wait for its check
	probing := r.awaitFreeze(hit)

	start := time.Now()
	a := r.send(client, insertPlain)
	time.Sleep(parkTimeout)                                           // the stimulus
	harness.Must(t, r.console().Dial(t).Send(harness.Query("PAUSE"))) // so that the row stays parked
	harness.Eventually(t, "the pause", func() bool { return !r.proxy.Ready() })
	probing.Resume()
	if r.expectCode(a, "53000"); time.Since(start) >= 2*parkTimeout {
		t.Errorf("the row was refused after %v", time.Since(start))
	}
}

// A row that is handed to its session waits there for what is left of park-timeout, and not for all of backend-wait.
func TestReplayIsRefusedWithinParkTimeout(t *testing.T) {
	t.Parallel()
	r := newRig(t, harness.Newest(t), "--park-timeout", "5s", "--backend-wait", "1h", "--max-role-backends", "1")
	client := r.dial()
	r.expect(r.sendReplayed(client, nil), acknowledged)
	r.dial().MustQuery(t, "BEGIN; SELECT count(*) FROM plain")
	r.expectCode(r.sendReplayed(client, nil), "53000")
	r.audit()
}

// expectServed checks that a client gets prompt service of every kind.
func (r *rig) expectServed() {
	r.Helper()
	client := r.dial()
	for range 10 {
		r.insertMerged(client)
		r.expectCode(r.send(client, insertKeyed, nil), "23502")
		client.MustQuery(r, "SELECT count(*) FROM plain")
	}
}

// Clients ask for far more than their sockets hold, and never read.
func TestClientsThatStopReadingHurtNobodyElse(t *testing.T) {
	const reply, requests, deaf = 1 << 20, 2000, 30
	r := newRig(t, harness.Newest(t))
	r.db.Exec(t, fmt.Sprintf("INSERT INTO keyed (key, big) SELECT n, repeat('x', %d) FROM generate_series(1, %d) n", reply, deaf))
	flood := func(step harness.Step) {
		var all harness.Step
		for range requests {
			all = append(all, step...)
		}
		client := r.dial()
		go func() { _ = client.Send(all) }() // the node stops reading in turn
	}
	for key := 1; key <= deaf; key++ {
		flood(harness.Extended("INSERT INTO keyed (key) VALUES ($1) ON CONFLICT (key) DO UPDATE SET key = excluded.key RETURNING big", key))
	}
	flood(harness.Query("SELECT repeat('x', 1 << 20) FROM generate_series(1, 10000)"))

	answered := 0
	harness.Eventually(t, "the deaf clients' sockets to fill", func() bool {
		time.Sleep(200 * time.Millisecond)
		metrics, before := r.proxy.Metrics(t), answered
		answered = metrics.Inserts("merged") + metrics.Inserts("replayed")
		return answered >= deaf && answered == before && metrics.Parked() == 0
	})
	r.expectServed()
	memory := r.proxy.Metrics(t).Sum("process_resident_memory_bytes")
	t.Logf("%d replies made, memory %.0f MiB", answered, memory/(1<<20))
	if memory > 512<<20 {
		t.Error("the node buffers for clients that do not read")
	}
	r.audit()
}

// One table gets far more rows than the node has backends, and can store none.
func TestFloodOnOneTableHurtsNoOther(t *testing.T) {
	r := newRig(t, harness.Newest(t))
	c := r.startCrowd(500, 200, r.proxy)
	r.expectServed()

	holder := r.db.Dial(t)
	holder.MustQuery(t, "BEGIN; LOCK TABLE "+c.workload.Table(0)+" IN SHARE MODE")
	harness.Eventually(t, "rows to wait for the table", func() bool {
		return r.db.Value(t, "SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'relation'") != "0"
	})
	r.expectServed()
	holder.MustQuery(t, "COMMIT")
	c.awaitProgress()

	if report := c.finish(func(record.Token, *record.Attempt) {}); report.Uncertain > 0 {
		t.Errorf("%d rows are uncertain", report.Uncertain)
	}
	r.audit()
}
