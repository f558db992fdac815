package faults

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func eachOwnServer(t *testing.T, settings map[string]string, test func(*rig), flags ...string) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		test(newRig(t, harness.StartPostgres(t, localpg.Options{Install: install, Settings: settings}), flags...))
	})
}

func (r *rig) awaitUnready() {
	r.Helper()
	harness.Eventually(r, "/readyz to fail", func() bool { return !r.proxy.Ready() })
}

// idler is a client with session state that waits out a failure.
type idler struct{ *harness.Client }

func (r *rig) newIdler() idler {
	c := idler{r.dial()}
	c.MustQuery(r, "SET TimeZone = 'Asia/Tokyo'")
	if replies := c.Do(harness.Step{harness.Parse("kept", insertPlain), harness.Sync()}); replies.Failed() {
		r.Fatal(replies)
	}
	r.expectIntact(c)
	return c
}

func (r *rig) expectIntact(c idler) {
	r.Helper()
	r.expect(r.sendStep(c.Client, func(token string) harness.Step {
		return harness.Step{harness.Bind("kept", token), harness.Execute(0), harness.Sync()}
	}), acknowledged)
	if got := c.MustQuery(r, "SELECT current_setting('TimeZone')"); got[0] != "Asia/Tokyo" {
		r.Errorf("the client's time zone is now %s", got[0])
	}
}

// tracksCommits lets a node tell a crash from a copy that has got ahead.
var tracksCommits = map[string]string{"track_commit_timestamp": "on"}

func TestPrimaryRestart(t *testing.T) {
	eachOwnServer(t, tracksCommits, func(r *rig) {
		idle := r.newIdler()
		for _, stop := range []func() error{r.pg.Shutdown, r.pg.Crash} {
			inTransaction, during := r.dial(), r.dial()
			inTransaction.MustQuery(r, "BEGIN; INSERT INTO plain (token) VALUES ('never committed')")
			harness.AwaitCheck(r, r.pg.Admin())
			harness.Must(r, stop())
			r.awaitUnready()
			a := r.send(during, insertPlain)
			harness.Must(r, r.pg.Restart(r.Context()))
			r.proxy.AwaitReady(r)

			r.expect(a, acknowledged, failed)
			r.expectIntact(idle)
			r.insertMerged(during)
			if replies := inTransaction.Query("COMMIT"); !replies.Failed() {
				r.Errorf("a transaction that the restart ended seems to commit:\n%v", replies)
			}
		}
		r.audit()
	})
}

// With the database away for good, a row is refused after a bounded wait and
// its connection stays usable.
func TestRowIsRefusedWhilePrimaryIsDown(t *testing.T) {
	eachOwnServer(t, tracksCommits, func(r *rig) {
		known, unknown := r.dial(), r.dial()
		r.insertMerged(known)
		harness.AwaitCheck(r, r.pg.Admin())
		harness.Must(r, r.pg.Crash())
		r.awaitUnready()
		for _, a := range []*attempt{r.send(known, insertPlain), r.send(unknown, insertKeyed, 1)} {
			r.expect(a, failed)
		}
		harness.Must(r, r.pg.Restart(r.Context()))
		r.proxy.AwaitReady(r)
		r.insertMerged(known)
		r.insertMerged(unknown)
		r.audit()
	})
}

func TestFailoverToSynchronousStandby(t *testing.T) {
	eachOwnServer(t, waitsForStandby, func(r *rig) {
		standby := startStandby(r.T, r.pg, nil)
		r.db.Exec(r, "SET synchronous_commit = remote_apply", "ALTER DATABASE "+r.db.Database+" SET synchronous_commit = on")
		r.proxy.Kill()
		r.proxy = harness.StartProxy(r, r.db.Via(standby.Addr+","+r.relay.Addr()).URL())
		idle, writer := r.newIdler(), r.dial()
		r.expect(r.send(writer, insertKeyed, 1), acknowledged)
		for _, a := range r.sendMany(20) {
			r.expect(a, acknowledged)
		}

		harness.Must(r, r.pg.Crash())
		r.awaitUnready() // a standby answers, but takes no rows
		// The node sleeps while the new primary's schema departs from what it has cached.
		resume := r.pause()
		harness.Must(r, standby.Promote(r.Context()))
		r.db = r.db.Via(standby.Addr)
		r.db.Exec(r, `CREATE FUNCTION divert() RETURNS trigger LANGUAGE plpgsql AS
				$$BEGIN PERFORM now(); IF NEW.key = 2 THEN RAISE 'no' USING ERRCODE = 'P0002'; END IF; RETURN NEW; END$$;
			CREATE TRIGGER divert BEFORE INSERT ON keyed FOR EACH ROW EXECUTE FUNCTION divert()`)
		resume()
		r.proxy.AwaitReady(r)

		r.expectIntact(idle)
		before := r.proxy.Metrics(r)
		r.expect(r.send(writer, insertKeyed, 3), acknowledged)
		r.expectCode(r.send(writer, insertKeyed, 2), "P0002")
		if merged := r.proxy.Metrics(r).Since(before).Inserts("merged"); merged > 0 {
			r.Errorf("%d rows merged into a table whose trigger on the new primary reads the clock", merged)
		}
		r.audit()
	})
}

// The primary stops answering and no packet says so. If its machine still acknowledges packets, it may yet give the true outcome.
func TestSilentPrimary(t *testing.T) {
	t.Parallel()
	eachOf(t, lonePaths, silencePrimary)
}

func silencePrimary(t *testing.T, send func(*rig, *harness.Client, faultlink.Rule) *attempt) {
	eachOf(t, map[string]bool{"unreachable": false, "hung": true}, func(t *testing.T, acknowledges bool) {
		r := newRig(t, harness.Newest(t))
		idle, writer := r.newIdler(), r.dial()
		r.insertMerged(writer)
		r.study(insertTimed)
		rule, hit := faultlink.Once(func(faultlink.Message) bool { return true }, faultlink.Action{Then: faultlink.Freeze})
		replayed := send(r, r.dial(), rule)
		frozen := r.awaitFreeze(hit)
		if acknowledges {
			undo := r.stallDatabase()
			merged := r.send(writer, insertPlain)
			r.awaitUnready()
			undo()
			frozen.Resume()
			r.expect(merged, acknowledged)
			r.expect(replayed, acknowledged)
		} else {
			harness.Must(r, r.relay.SetLoss(1))
			merged := r.send(writer, insertPlain)
			r.awaitUnready()
			r.expect(merged, uncertain, failed)
			r.expect(replayed, uncertain)
			harness.Must(r, r.relay.SetLoss(0))
		}
		r.proxy.AwaitReady(r)
		r.expectIntact(idle)
		r.relay.CutAll() // a link that is still frozen holds its half of the replay
		r.audit()
	})
}

// stallDatabase holds up each link at its next message, new links too.
func (r *rig) stallDatabase() (undo func()) {
	resumed := make(chan struct{})
	r.setRule(func(faultlink.Message) faultlink.Action {
		select {
		case <-resumed:
		case <-r.Context().Done():
		}
		return faultlink.Action{}
	})
	return func() { close(resumed) }
}

// expectAllFail sends a crowd at a database that can store none of it. An error
// that blames no row must not be searched for by splitting batches.
func (r *rig) expectAllFail(codes ...string) {
	r.Helper()
	for _, a := range r.sendMany(40) {
		r.expectCode(a, codes...)
		if sends := len(r.route(a)); sends > 3 {
			r.Errorf("%s was sent %d times", a.token, sends)
		}
	}
}

// awaitMerging inserts until a row merges again. Every row must succeed.
func (r *rig) awaitMerging(c *harness.Client) {
	r.Helper()
	harness.Eventually(r, "merging to resume", func() bool {
		a := r.send(c, insertPlain)
		r.expect(a, acknowledged)
		route := r.route(a)
		return route[len(route)-1].IsFlush()
	})
}

// A node with one host goes on serving reads from it, and relays its errors. A
// node with several takes a read-only host for one that is not the primary.
func TestReadOnlyDatabase(t *testing.T) {
	eachOwnServer(t, nil, func(r *rig) {
		idle := r.newIdler()
		choosy := harness.StartProxyOn(r, r.pg.Addr, r.db.Via(r.pg.Addr+","+harness.FreeAddr(r)).URL())
		setReadOnly := func(value string) {
			r.db.Exec(r, "ALTER SYSTEM SET default_transaction_read_only = "+value, "SELECT pg_reload_conf()")
			harness.Eventually(r, "the reload", func() bool { return r.db.Value(r, "SHOW transaction_read_only") == value })
		}
		setReadOnly("on")
		harness.Eventually(r, "/readyz to fail", func() bool { return !choosy.Ready() })
		r.expectAllFail("25006")
		if r.dial().MustQuery(r, "SELECT count(*) FROM plain"); !r.proxy.Ready() {
			r.Error("a node that serves reads is not ready")
		}
		setReadOnly("off")
		choosy.AwaitReady(r)
		r.expectIntact(idle)
		r.awaitMerging(idle.Client)
		r.audit()
	})
}

// The empty table's file becomes /dev/full, where every write finds no space.
func TestFullDisk(t *testing.T) {
	eachOwnServer(t, map[string]string{"autovacuum": "off"}, func(r *rig) {
		file := filepath.Join(r.pg.DataDir(), r.db.Value(r, "SELECT pg_relation_filepath('plain')"))
		r.db.Exec(r, "CHECKPOINT")
		harness.Must(r, os.Remove(file))
		harness.Must(r, os.Symlink("/dev/full", file))
		r.expectAllFail("53100")
		client := r.dial()
		r.expect(r.send(client, insertKeyed, 1), acknowledged)

		// The table gets a new file; the old one is never touched again.
		harness.Must(r, os.Remove(file))
		harness.Must(r, r.pg.WriteFile(file[len(r.pg.DataDir()):], nil))
		r.db.Exec(r, "TRUNCATE plain")
		r.awaitMerging(client)
		r.audit()
	}, "--max-backends", "24") // with many more at once the server extends by fallocate, for which /dev/full has another error
}
