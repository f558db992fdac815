package access

import (
	"fmt"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// inTransaction runs DDL as the transaction with a given ID, which must lie ahead.
func inTransaction(t *testing.T, admin harness.Target, id int, ddl string) {
	t.Helper()
	c := admin.Dial(t)
	for range id {
		if value(c, "SELECT pg_current_xact_id()") == fmt.Sprint(id-1) {
			break
		}
	}
	expect(t, "the transaction's ID", value(c, ddl+"; SELECT pg_current_xact_id()"), fmt.Sprint(id))
}

// A server that is restored from a backup hands out the same transaction IDs again, for other DDL.
func TestNothingLearntOutlivesARestore(t *testing.T) {
	const (
		release = `ALTER TABLE payment ALTER amount TYPE %s;
			CREATE OR REPLACE FUNCTION sign_in(who text) RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN %s; END$$`
		pay       = "INSERT INTO payment (amount) VALUES ($1) RETURNING id"
		releaseID = 1000
	)
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		options := localpg.Options{Install: install, Settings: map[string]string{"autovacuum": "off", "fsync": "off"}}
		s := newSite(t, options, "CREATE TABLE payment (id serial, amount int)", fmt.Sprintf(release, "int", "who"))
		backup, err := s.Standby(t.Context(), options)
		harness.Must(t, err)
		t.Cleanup(func() { harness.Must(t, backup.Stop()) })
		harness.Must(t, backup.Shutdown())

		inTransaction(t, s.admin, releaseID, fmt.Sprintf(release, "real", "lower(who)"))
		proxy := harness.StartProxyOn(t, s.Addr, hostsURL(s.Addr, backup.Addr))
		c := s.admin.Via(proxy.Addr).Dial(t)
		play := func(admin harness.Target) (amount, tenant string) {
			id := c.Do(harness.Extended(pay, "1234567.89")).Rows()
			c.MustQuery(t, "SELECT sign_in('acme')")
			return admin.Value(t, "SELECT amount FROM payment WHERE id = "+strings.Join(id, "")), value(c, "SELECT current_setting('app.' || 'tenant', true)")
		}
		play(s.admin)
		harness.Eventually(t, "the backend to come back", func() bool { // the answer does not wait for that
			return proxy.Metrics(t).Sum("pgcarpool_backends_leased", `class="session"`) == 0
		})

		harness.Must(t, s.Shutdown())
		harness.Must(t, backup.Restart(t.Context()))
		harness.Must(t, backup.Promote(t.Context()))
		restored := s.admin.Via(backup.Addr)
		inTransaction(t, restored, releaseID, fmt.Sprintf(release, "numeric", "set_config('app.tenant', who, false)"))
		proxy.Use(t, backup.Addr)
		expect(t, "a client from before the restore", strings.Contains(c.Next(), "57P01"), true)
		proxy.AwaitReady(t)
		c = s.admin.Via(proxy.Addr).Dial(t)
		amount, tenant := play(restored)
		expect(t, "the stored amount", amount, "1234567.89")
		expect(t, "the setting that the new function makes", tenant, "acme")
	})
}

// So does one that recovers from a single process's crash, if they had not reached the disk. It keeps its start time.
func TestNothingLearntOutlivesACrash(t *testing.T) {
	const (
		release = `ALTER TABLE payment ALTER payer SET DEFAULT %s;
			CREATE OR REPLACE FUNCTION sign_in(who text) RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN %s; END$$`
		pay       = "INSERT INTO payment (amount) VALUES ($1)"
		releaseID = 1000
	)
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := newSite(t, localpg.Options{Install: install, Settings: map[string]string{
			"autovacuum": "off", "fsync": "off", "synchronous_commit": "off", "bgwriter_lru_maxpages": "0", "wal_buffers": "16MB",
		}}, "CREATE TABLE payment (amount int CHECK (amount > 0), payer text)", fmt.Sprintf(release, "'first'", "who"), "CHECKPOINT")
		proxy := harness.StartProxy(t, s.URL)
		c, idler := s.admin.Via(proxy.Addr).Dial(t), s.admin.Via(proxy.Addr).Dial(t)

		const ofWriter = " FROM pg_stat_activity WHERE backend_type = 'walwriter'"
		writer, err := strconv.Atoi(s.admin.Value(t, "SELECT pid"+ofWriter))
		harness.Must(t, err)
		harness.Eventually(t, "the log's writer to stop where it holds no lock", func() bool {
			harness.Must(t, syscall.Kill(writer, syscall.SIGCONT))
			harness.Must(t, syscall.Kill(writer, syscall.SIGSTOP))
			return s.admin.Value(t, "SELECT wait_event IS NOT DISTINCT FROM 'WalWriterMain'"+ofWriter) == "t"
		})
		inTransaction(t, s.admin, releaseID, fmt.Sprintf(release, "'second'", "lower(who)"))
		expect(t, "a row whose commit would flush the log", c.Do(harness.Extended(pay, "0")).Code(), "23514")
		expect(t, "a call whose commit would too", c.Do(harness.Extended("SELECT sign_in('acme')::int")).Code(), "22P02")
		c.MustQuery(t, ";") // answered once the backend is back
		harness.Must(t, syscall.Kill(writer, syscall.SIGKILL))
		harness.Eventually(t, "the recovery", func() bool {
			return s.Exec(t.Context(), "DO 'BEGIN ASSERT pg_last_wal_replay_lsn() IS NOT NULL; END'") == nil
		})

		inTransaction(t, s.admin, releaseID, fmt.Sprintf(release, "set_config('app.payer', 'third', false)", "set_config('app.tenant', who, false)"))
		expect(t, "a client that has met the lost definitions", strings.Contains(c.Next(), "57P01"), true)
		proxy.AwaitReady(t)
		c = idler
		c.MustQuery(t, "SELECT sign_in('acme')")
		expect(t, "the setting that the new function makes", value(c, "SELECT current_setting('app.' || 'tenant', true)"), "acme")
		expect(t, "the insert", c.Do(harness.Extended(pay, "1")).Code(), "")
		expect(t, "the setting that the new default makes", value(c, "SELECT current_setting('app.' || 'payer', true)"), "third")
	})
}
