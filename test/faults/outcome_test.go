package faults

import (
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// While the server and its link live, a client waits for its row's true outcome, as a direct one does.

func (r *rig) expectAll(attempts []*attempt, allowed ...outcome) {
	r.Helper()
	for _, a := range attempts {
		r.expect(a, allowed...)
	}
}

func TestUnrelatedNoticeAtCommitIsASuccess(t *testing.T) {
	t.Parallel()
	causes := map[string][]string{
		"auto_explain": {`DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET session_preload_libraries = auto_explain;
			ALTER DATABASE %1$I SET auto_explain.log_min_duration = 0; ALTER DATABASE %1$I SET auto_explain.log_level = warning', current_database()); END $$`},
		"an old collation on a deferred foreign key": {
			`CREATE COLLATION old (provider = icu, locale = 'und'); CREATE TABLE parent (v text COLLATE old PRIMARY KEY); INSERT INTO parent VALUES ('a'), ('b');
				ALTER TABLE plain ADD v text DEFAULT 'b' REFERENCES parent DEFERRABLE INITIALLY DEFERRED`,
			"UPDATE pg_collation SET collversion = '1.0' WHERE collname = 'old'"},
	}
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		eachOf(t, causes, func(t *testing.T, cause []string) {
			r := newRig(t, pg)
			r.db.Exec(t, cause...)
			if direct := r.db.Dial(t).Do(harness.Extended(insertPlain, "direct")); direct.Failed() || len(direct.Lines("NoticeResponse")) == 0 {
				t.Fatalf("want a success with a notice directly, got:\n%v", direct)
			}
			r.console().Exec(t, "PAUSE", "RESUME") // backends that were open have the old settings
			r.awaitMerging(r.dial())
			r.expectAll(r.sendMany(40), acknowledged)
			for _, send := range lonePaths {
				r.expect(send(r, r.dial(), nil), acknowledged)
			}
			r.audit()
		})
	})
}

// longAbsence is longer than any limit that a node or its flushes have by default.
const longAbsence = 35 * time.Second

func TestRowsWaitForAStandbyThatIsAway(t *testing.T) {
	eachOwnServer(t, waitsForStandby, func(r *rig) {
		standby := startStandby(r.T, r.pg, nil)
		target := r.via().With("synchronous_commit", "on")
		r.awaitMerging(target.Dial(r))
		harness.Must(r, standby.Shutdown())
		var attempts []*attempt
		for _, path := range []string{"alone", "replayed", "merged"} {
			attempts = append(attempts, paths[path](r, target.Dial(r)))
			r.awaitBackends(len(attempts), "wait_event = 'SyncRep'")
		}

		time.Sleep(longAbsence) // the stimulus
		for _, a := range attempts {
			if a.answered() {
				r.Fatalf("with the standby away, %v", a)
			}
		}
		harness.Must(r, standby.Restart(r.Context()))
		r.expectAll(attempts, acknowledged)
		r.audit()
	})
}

// stop stops processes of the test's own server until resume is called.
func (r *rig) stop(pids []string) (resume func()) {
	signal := func(signal syscall.Signal) {
		for _, text := range pids {
			pid, err := strconv.Atoi(text)
			harness.Must(r, err)
			_ = syscall.Kill(pid, signal) // a backend may have ended since it was listed
		}
	}
	signal(syscall.SIGSTOP)
	return func() { signal(syscall.SIGCONT) }
}

const briefStall = 6 * time.Second

// stall stops every process of the server for a time. Its kernel still answers.
func (r *rig) stall(length time.Duration, meanwhile func()) {
	defer r.stop(append(r.db.Rows(r, "SELECT pid FROM pg_stat_activity WHERE pid <> pg_backend_pid()"), strconv.Itoa(r.pg.PID())))()
	meanwhile()
	time.Sleep(length) // the stimulus
}

// The server stops with a merged row stored, and the Sync that commits it still unread.
func TestRowWaitsForAServerThatStallsBeforeItsCommit(t *testing.T) {
	stallBeforeCommit(t, briefStall, 'S')
}

func TestRowWaitsForAServerThatStallsForLong(t *testing.T) { stallBeforeCommit(t, longAbsence, 'S') }

// The server stops before it has run the row.
func TestRowWaitsForAServerThatStallsBeforeItsInsert(t *testing.T) {
	stallBeforeCommit(t, longAbsence, 'E')
}

// A flush that asked for its rows' replies before its Sync would hold their keys for as long as its node is paused.
func TestFlushWithAnExtensionsTypeCommitsWithoutItsNode(t *testing.T) {
	eachOwnServer(t, nil, func(r *rig) {
		r.db.Exec(r, "CREATE EXTENSION cube; ALTER TABLE plain ADD c cube")
		client := r.dial()
		r.awaitMerging(client)
		var flush atomic.Pointer[faultlink.Link]
		var asked atomic.Bool
		rule, hit := faultlink.Once(func(m faultlink.Message) bool {
			if len(tokensIn(m)) > 0 {
				flush.Store(m.Link)
			}
			if m.Link == flush.Load() && m.Is(faultlink.ToServer, 'H') {
				asked.Store(true)
			}
			return m.Link == flush.Load() && m.Is(faultlink.ToServer, 'S')
		}, faultlink.Action{})
		r.setRule(rule)
		r.expect(r.send(client, insertPlain), acknowledged)
		if r.awaitLink(hit); asked.Load() {
			r.Errorf("the flush waited for its node between its rows and its commit")
		}
		r.audit()
	})
}

func stallBeforeCommit(t *testing.T, length time.Duration, unread byte) {
	eachOwnServer(t, nil, func(r *rig) {
		client := r.dial()
		r.awaitMerging(client)
		var flush atomic.Pointer[faultlink.Link]
		rule, hit := faultlink.Once(func(m faultlink.Message) bool {
			if len(tokensIn(m)) > 0 {
				flush.Store(m.Link)
			}
			return m.Link == flush.Load() && m.Is(faultlink.ToServer, unread)
		}, faultlink.Action{Send: faultlink.Nothing, Then: faultlink.Freeze})
		r.setRule(rule)
		a := r.send(client, insertPlain)
		link := r.awaitFreeze(hit)
		reached := map[byte]string{'S': "backend_xid IS NOT NULL", 'E': "xact_start IS NOT NULL AND starts_with(query, 'INSERT')"}[unread]
		r.awaitBackends(1, reached+" AND wait_event = 'ClientRead'")
		r.stall(length, link.Resume)
		r.expect(a, acknowledged)
		r.audit()
	})
}

func TestRowsWaitForAServerThatStallsUnderLoad(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		r := newRig(t, harness.StartPostgres(t, localpg.Options{Install: install}))
		r.proxy.Kill()
		r.proxy = harness.StartProxy(t, r.db.URL())
		c := r.startCrowd(200, 200, r.proxy)
		for range 2 {
			r.stall(briefStall, func() {})
			c.awaitProgress()
		}
		if report := c.finish(func(record.Token, *record.Attempt) {}); report.Uncertain+report.Refused > 0 {
			t.Errorf("%d rows are uncertain and %d were refused", report.Uncertain, report.Refused)
		}
	})
}
