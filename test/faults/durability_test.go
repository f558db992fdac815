package faults

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// lazyWAL keeps an asynchronous commit in memory for ten seconds.
func lazyWAL(level string) map[string]string {
	return map[string]string{
		"synchronous_commit": level, "wal_writer_delay": "10s", "bgwriter_lru_maxpages": "0", "autovacuum": "off",
	}
}

func TestAcknowledgedRowSurvivesCrashWithAsynchronousCommit(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		eachOf(t, map[string]string{"off in the server": "off", "off in the session": "on"}, func(t *testing.T, level string) {
			r := newRig(t, harness.StartPostgres(t, localpg.Options{Install: install, Settings: lazyWAL(level)}))
			r.db.Exec(t, "CHECKPOINT")
			for name, send := range paths {
				// A crash that also keeps a direct asynchronous commit proves nothing.
				harness.Eventually(t, "a crash that loses an asynchronous commit after a row "+name, func() bool {
					return r.crashAfter(send, level != "off")
				})
			}
		})
	})
}

// A lone merged row is a statement of its own. These go as arrays and as a COPY.
func TestAcknowledgedBatchSurvivesCrashWithAsynchronousCommit(t *testing.T) {
	eachOwnServer(t, lazyWAL("off"), func(r *rig) {
		r.db.Exec(r, "CHECKPOINT")
		for encoding, rows := range map[string]int{"arrays": 4, "copy": 30} {
			harness.Eventually(r, "a crash that loses an asynchronous commit after "+encoding, func() bool {
				var encoded float64
				lost := r.crashAfter(func(r *rig, c *harness.Client) *attempt {
					r.awaitMerging(c)
					before := r.proxy.Metrics(r)
					attempts := r.sendAbreast(append(r.dialMany(rows-1), c))
					r.expectAll(attempts, acknowledged)
					encoded = r.proxy.Metrics(r).Since(before).Sum("pgcarpool_flushed_rows_total", `encoding="`+encoding+`"`)
					return attempts[0]
				}, false)
				return lost && int(encoded) == rows
			})
		}
	}, oneFlight...)
}

// sendAbreast starts one plain insert on each connection, so that they wait for the same flush.
func (r *rig) sendAbreast(clients []*harness.Client) []*attempt {
	r.console().Exec(r, "PAUSE")
	defer r.console().Exec(r, "RESUME")
	attempts := r.sendEach(clients)
	harness.Eventually(r, "the rows to be parked", func() bool { return r.proxy.Metrics(r).Parked() == len(clients) })
	return attempts
}

// crashAfter crashes the server after an acknowledged row and audits it. It
// reports whether a direct asynchronous commit was lost in that crash.
func (r *rig) crashAfter(send func(*rig, *harness.Client) *attempt, setInSession bool) bool {
	r.proxy.AwaitReady(r)
	client, direct := r.dial(), r.db.With("synchronous_commit", "off").Dial(r)
	if setInSession {
		client.MustQuery(r, "SET synchronous_commit = off")
	}
	a := send(r, client)
	r.expect(a, acknowledged)
	if got := client.MustQuery(r, "SELECT current_setting('synchronous_commit')"); (got[0] == "off") != setInSession {
		r.Errorf("pass-through runs with synchronous_commit = %s, want off only if the client has set it", got[0])
	}
	control := "control for " + a.token
	direct.MustQuery(r, "INSERT INTO plain (token) VALUES ('"+control+"')")
	harness.Must(r, r.pg.Crash())
	harness.Must(r, r.pg.Restart(r.Context()))
	r.audit()
	return len(r.stored()[control]) == 0
}

// waitsForStandby makes sessions wait for a standby only if they ask to.
var waitsForStandby = map[string]string{"synchronous_standby_names": "standby", "synchronous_commit": "local"}

// A cancelled wait for the standby ends in a warning and a success. The warning
// must count even for a client that has asked to see none.
func TestReplicationWarningIsUncertain(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		r := newRig(t, harness.StartPostgres(t, localpg.Options{Install: install, Settings: waitsForStandby}))
		for _, send := range paths {
			for _, messages := range []string{"notice", "error"} {
				for _, interrupt := range []string{"pg_cancel_backend", "pg_terminate_backend"} {
					a := send(r, r.via().With("synchronous_commit", "on").With("client_min_messages", messages).Dial(t))
					harness.Eventually(t, "an answer", func() bool {
						r.db.Exec(t, "SELECT "+interrupt+"(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
						return a.answered()
					})
					r.expect(a, uncertain)
				}
			}
		}
		r.audit()
	})
}

// A client's own cancel must not turn a wait for the standby into a success.
func TestCancelDuringReplicationWaitIsNoSuccess(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		r := newRig(t, harness.StartPostgres(t, localpg.Options{Install: install, Settings: waitsForStandby}))
		for _, send := range paths {
			client := r.via().With("synchronous_commit", "on").Dial(t)
			a := send(r, client)
			r.awaitBackends(1, "wait_event = 'SyncRep'")
			harness.Must(t, client.Cancel(r.proxy.Addr))
			harness.Eventually(t, "an answer", func() bool {
				r.db.Exec(t, "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
				return a.answered()
			})
			r.expect(a, uncertain)
		}
		r.audit()
	})
}

// Whoever cancels a commit comes too late. Its client is answered when the standby has the row, and stays.
func TestCancelledCommitIsAnsweredOnceTheStandbyHasIt(t *testing.T) {
	eachOwnServer(t, waitsForStandby, func(r *rig) {
		standby := r.db.Via(startStandby(r.T, r.pg, nil).Addr)
		client := r.via().With("synchronous_commit", "remote_apply").Dial(r)
		for name, send := range paths {
			r.expect(send(r, client), acknowledged)
			standby.Exec(r, "SELECT pg_wal_replay_pause()")
			harness.Eventually(r, "the replay to pause", func() bool { return standby.Rows(r, "SELECT WHERE pg_get_wal_replay_pause_state() = 'paused'") != nil })
			a := send(r, client)
			r.awaitBackends(1, "wait_event = 'SyncRep'")
			r.db.Exec(r, "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
			r.awaitBackends(1, "wait_event = 'SyncRep' AND query LIKE '%pg_logical_emit_message%'")
			if a.answered() {
				r.Fatalf("a row %s is answered ahead of the standby: %v", name, a)
			}
			standby.Exec(r, "SELECT pg_wal_replay_resume()")
			r.expect(a, acknowledged)
		}
		r.audit()
	})
}

// A transaction whose backend is gone before its COMMIT is sent has not committed, however soon that follows.
func TestCommitBehindALossIsNotUncertain(t *testing.T) {
	eachOwnServer(t, nil, func(r *rig) {
		for _, commit := range []harness.Step{harness.Query("COMMIT"), harness.Extended("COMMIT"), harness.Query("SELECT 2; COMMIT")} {
			client := r.db.Via(harness.StartProxy(r, r.db.URL()).Addr).Dial(r)
			client.MustQuery(r, "BEGIN; INSERT INTO plain (token) VALUES ('unsent')")
			r.db.Exec(r, "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE state = 'idle in transaction'")
			if replies := client.Do(commit); replies.Code() != "57P01" {
				r.Errorf("want 57P01, got:\n%v", replies)
			}
		}
	})
}

func TestStricterCommitLevelIsKept(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		r := newRig(t, harness.StartPostgres(t, localpg.Options{Install: install, Settings: waitsForStandby}))
		standby := r.db.Via(startStandby(t, r.pg, map[string]string{"recovery_min_apply_delay": "300ms"}).Addr)
		client := r.via().With("synchronous_commit", "remote_apply").Dial(t)
		for name, send := range paths {
			a := send(r, client)
			r.expect(a, acknowledged)
			found := standby.Rows(t, "SELECT id FROM "+allRows+" WHERE token = '"+a.token+"'")
			if len(found) != 1 {
				t.Errorf("a row %s at remote_apply is on the standby %d times", name, len(found))
			}
		}
	})
}

// startStandby returns once the primary counts the standby as synchronous.
func startStandby(t *testing.T, primary *harness.Postgres, settings map[string]string) *harness.Postgres {
	server, err := primary.Standby(t.Context(), localpg.Options{Settings: settings})
	harness.Must(t, err)
	t.Cleanup(func() { harness.Must(t, server.Stop()) })
	harness.Eventually(t, "a synchronous standby", func() bool {
		return len(primary.Admin().Rows(t, "SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'")) == 1
	})
	return &harness.Postgres{Server: server}
}

// A commit that has stored only unlogged rows waits for nothing, so it says nothing of the row that a skipped one met.
func TestUnloggedBatchMateDoesNotVouchForASkippedRow(t *testing.T) {
	eachOwnServer(t, waitsForStandby, func(r *rig) {
		r.db.Exec(r, "CREATE UNLOGGED TABLE staging (k int); CREATE TABLE met (k int PRIMARY KEY); INSERT INTO met VALUES (1)")
		skip, store := harness.Extended("INSERT INTO met VALUES ($1) ON CONFLICT DO NOTHING", "1"), harness.Extended("INSERT INTO staging VALUES ($1)", "1")
		start := func(step harness.Step) chan harness.Transcript {
			answer, c := make(chan harness.Transcript, 1), r.dial()
			go func() { answer <- c.Do(step) }()
			return answer
		}
		await := func(answer chan harness.Transcript) harness.Transcript {
			harness.Eventually(r, "an answer", func() bool {
				r.db.Exec(r, "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
				return len(answer) > 0
			})
			return <-answer
		}
		for range 3 { // each round begins with the tables known
			await(start(skip))
			await(start(store))
			r.console().Exec(r, "PAUSE")
			skipped, stored := start(skip), start(store)
			harness.Eventually(r, "the rows to wait", func() bool { return r.proxy.Metrics(r).Parked() == 2 })
			r.console().Exec(r, "RESUME")
			if replies := await(skipped); replies.Code() != "08007" {
				r.Errorf("with the standby away, the skipped row got:\n%v", replies)
			}
			await(stored)
		}
	}, oneFlight...)
}
