package operation

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

const createAdd = "CREATE FUNCTION add() RETURNS bigint LANGUAGE sql AS '" + insertEvent + "'"

// eachWrite has ways to commit one row of events. Each request but the last leaves it uncommitted.
var eachWrite = [][]string{
	{insertEvent},
	{"SELECT add()"},
	{"SET application_name = x; SELECT add(); SELECT 1"},
	{"show port; " + insertEvent},
	{"WITH added AS (" + insertEvent + ") TABLE added"},
	{"DO 'BEGIN PERFORM add(); COMMIT; END'"},
	{"BEGIN", "SELECT add()", "COMMIT"},
	{"BEGIN", "SET LOCAL synchronous_commit = off", insertEvent, "END"},
	{"BEGIN", insertEvent, "COMMIT AND CHAIN"},
	{"BEGIN; " + insertEvent + "; COMMIT; BEGIN; ROLLBACK"},
}

func logicalSite(t *testing.T, install localpg.Install, settings map[string]string, args ...string) (site, *harness.Postgres, harness.Target) {
	settings["wal_level"] = "logical"
	pg := harness.StartPostgres(t, localpg.Options{Install: install, Settings: settings})
	s := siteOn(t, pg, args...)
	s.direct.Exec(t, createAdd)
	return s, pg, s.proxied.With("replication", "database")
}

func TestWriteOnAReplicationConnectionIsDurableBeforeItsSuccess(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s, _, logical := logicalSite(t, install, map[string]string{"synchronous_commit": "off", "wal_writer_delay": "10s", "autovacuum": "off"})
		s.direct.Exec(t, "ALTER TABLE events ADD at pg_lsn DEFAULT pg_current_wal_insert_lsn()")
		for i, requests := range eachWrite {
			client := logical.Dial(t)
			for _, sql := range requests {
				client.MustQuery(t, sql)
			}
			wantRows(t, s.direct.Rows(t, "SELECT count(*) FROM events WHERE at < pg_current_wal_flush_lsn()"), fmt.Sprint(i+1))
			client.Close()
		}
	})
}

func TestSkipOnAReplicationConnectionMakesTheRowThatItMetDurable(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s, _, logical := logicalSite(t, install, map[string]string{"synchronous_commit": "off", "wal_writer_delay": "10s", "autovacuum": "off"})
		s.direct.Exec(t, createSee)
		wantDurableSkips(t, s, logical.Dial(t))
	})
}

const createSee = `CREATE TABLE seen (n int PRIMARY KEY, at pg_lsn DEFAULT pg_current_wal_insert_lsn());
CREATE FUNCTION see(int) RETURNS void LANGUAGE sql AS 'INSERT INTO seen VALUES ($1) ON CONFLICT DO NOTHING'`

// wantDurableSkips has a client skip rows whose own commits have not waited for the disk.
func wantDurableSkips(t *testing.T, s site, client *harness.Client) {
	for n := 1; n <= 5; n++ {
		sql := fmt.Sprintf("SELECT see(%d)", n)
		s.direct.Exec(t, sql)
		client.MustQuery(t, sql)
		wantRows(t, s.direct.Rows(t, "SELECT count(*) FROM seen WHERE at < pg_current_wal_flush_lsn()"), fmt.Sprint(n))
	}
}

func TestPauseHoldsWritesOnAReplicationConnection(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s, _, logical := logicalSite(t, install, map[string]string{}, "--backend-wait", "10m")
		client, console := logical.Dial(t), s.console.Dial(t)

		client.MustQuery(t, "BEGIN; "+insertEvent)
		harness.Must(t, console.Send(harness.Query("PAUSE")))
		harness.Eventually(t, "the pause to begin", func() bool { return !s.Ready() })
		harness.Must(t, console.Cancel(s.Addr))
		wantCode(t, console.Receive(), "57014") // it was waiting for the transaction
		client.MustQuery(t, "ROLLBACK")
		console.MustQuery(t, "PAUSE")

		for _, requests := range eachWrite {
			client := logical.Dial(t)
			var failure string
			for i := 0; failure == "" && i < len(requests); i++ {
				failure = s.cancelIfHeld(t, client, requests[i]).Code()
			}
			if failure != "57014" {
				t.Errorf("%q was not held: %q", requests, failure)
			}
			client.Close()
		}
		harness.Must(t, client.Send(harness.Query("SELECT add()")))
		wantRows(t, s.direct.Rows(t, "SELECT count(*) FROM events"), "0")
		console.MustQuery(t, "RESUME")
		wantCode(t, client.Receive(), "")
		wantRows(t, s.direct.Rows(t, "SELECT count(*) FROM events"), "1")
	})
}

// cancelIfHeld runs a query, and cancels it until it ends if it adds a row.
func (s site) cancelIfHeld(t *testing.T, client *harness.Client, sql string) (replies harness.Transcript) {
	harness.Must(t, client.Send(harness.Query(sql)))
	done := make(chan harness.Transcript, 1)
	go func() { done <- client.Receive() }()
	harness.Eventually(t, "a reply", func() bool {
		select {
		case replies = <-done:
		default:
			if strings.Contains(sql, "add") || strings.Contains(sql, "INSERT") {
				harness.Must(t, client.Cancel(s.Addr))
			}
		}
		return replies != nil
	})
	return replies
}

func TestPauseRefusesAWriteOnAReplicationConnectionInTheEnd(t *testing.T) {
	t.Parallel()
	config := tempFile(t, "")
	s, _, logical := logicalSite(t, harness.Installs(t)[0], map[string]string{}, "--config", config)
	client := logical.Dial(t)
	writeFile(t, config, "backend-wait = '1ms'") // only after the logins, which it would bound too
	s.console.Exec(t, "PAUSE", "RELOAD")
	for _, sql := range []string{insertEvent, "SELECT add()"} {
		wantCode(t, client.Query(sql), "57P03")
		client.MustQuery(t, "BEGIN")
		wantCode(t, client.Query(sql), "57P03")
		wantMentions(t, client.Query("COMMIT").String(), "ROLLBACK")
	}
	wantRows(t, s.direct.Rows(t, "SELECT count(*) FROM events"), "0")
}

func TestPauseEndsATransactionOnAReplicationConnectionThatOutlastsIt(t *testing.T) {
	t.Parallel()
	s, _, logical := logicalSite(t, harness.Installs(t)[0], map[string]string{}, "--pause-timeout", "100ms")
	client, idle := logical.Dial(t), logical.Dial(t)
	client.MustQuery(t, "BEGIN; "+insertEvent)
	s.console.Exec(t, "PAUSE", "RESUME")
	if !client.Query("COMMIT").Failed() {
		t.Error("the transaction has outlived the pause")
	}
	wantRows(t, idle.MustQuery(t, "SELECT count(*) FROM events"), "0")
}

func TestPauseWaitsForNoReplicationClientThatHasLeft(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s, _, logical := logicalSite(t, install, map[string]string{})
		client, holder := logical.Dial(t), s.direct.Dial(t)
		holder.MustQuery(t, "BEGIN; LOCK events")
		harness.Must(t, client.Send(harness.Query(insertEvent)))
		harness.Eventually(t, "the insert to wait", func() bool {
			return s.direct.Value(t, "SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'walsender' AND wait_event_type = 'Lock'") == "1"
		})
		client.Close()
		s.console.Exec(t, "PAUSE")
		holder.MustQuery(t, "ROLLBACK")
	})
}

// The subscriber is the synchronous standby, so any barrier of its own would wait for ever.
func TestSubscriberCatchesUpThroughAPausedNode(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s, _, _ := logicalSite(t, install, map[string]string{"synchronous_commit": "local", "synchronous_standby_names": "heir"})
		s.direct.Exec(t, insertEvent, "CREATE PUBLICATION news FOR TABLE events")
		heir := harness.StartPostgres(t, localpg.Options{Install: install}).NewDatabase(t, createEvents)
		heir.Exec(t, "CREATE SUBSCRIPTION heir CONNECTION '"+s.proxied.URL()+"' PUBLICATION news")
		harness.Eventually(t, "the first copy", func() bool { return heir.Value(t, "SELECT srsubstate FROM pg_subscription_rel") == "r" })
		heir.Exec(t, "ALTER SUBSCRIPTION heir DISABLE")
		harness.Eventually(t, "it to leave", func() bool { return len(s.direct.Rows(t, "SELECT pid FROM pg_stat_replication")) == 0 })
		s.console.Exec(t, "PAUSE")
		s.direct.Exec(t, insertEvent)
		heir.Exec(t, "ALTER SUBSCRIPTION heir ENABLE")
		harness.Eventually(t, "both rows", func() bool { return heir.Value(t, "SELECT count(*) FROM events") == "2" })
		s.console.Exec(t, "PAUSE", "RESUME")
	})
}

func TestReplicationConnectionAnswersAsADirectOne(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s, pg, _ := logicalSite(t, install, map[string]string{})
		one, other := pg.NewTwins(t, createEvents, createAdd, "CREATE TABLE late (n int UNIQUE DEFERRABLE INITIALLY DEFERRED)",
			"CREATE FUNCTION twice() RETURNS void LANGUAGE sql AS 'INSERT INTO late VALUES (1), (1)'")
		direct, proxied := one.With("replication", "database").Dial(t), other.Via(s.Addr).With("replication", "database").Dial(t)
		for _, client := range []*harness.Client{direct, proxied} {
			client.Rewrite = func(m pgproto3.BackendMessage) {
				if n, ok := m.(*pgproto3.NotificationResponse); ok {
					n.PID = 0
				}
			}
		}
		query, join := harness.Query, func(steps ...harness.Step) (all harness.Step) {
			for _, step := range steps {
				all = append(all, step...)
			}
			return all
		}
		data := func(rows string) harness.Step {
			return harness.Step{&pgproto3.CopyData{Data: []byte(rows)}, &pgproto3.CopyDone{}}
		}
		for _, step := range []harness.Step{
			query(""), query("SELECT ("), query("SELECT 1 / 0"), query("SELECT twice()"), query("INSERT INTO late VALUES (1), (1)"),
			query("SELECT set_config('application_name', 'x', false)"), query("SET application_name = y; " + insertEvent),
			query("LISTEN news"), query("SELECT pg_notify('news', 'x')"), query("VACUUM events"), query(insertEvent + "; SELECT 1 / 0"),
			query("BEGIN ISOLATION LEVEL REPEATABLE READ"), query("SELECT add()"), query("SAVEPOINT a"), query("SELECT 1 / 0"),
			query("SELECT 1"), query("ROLLBACK TO a"), query("COMMIT; BEGIN; SELECT add()"), query("COMMIT"),
			join(query("SELECT add()"), harness.Step{harness.Sync()}, query(insertEvent), query("SELECT 2")),
			harness.Extended("SELECT 1"), {&pgproto3.FunctionCall{Function: 2026}},
			query("COPY events (n) FROM STDIN"), data("5\n"), query("COPY events (n) FROM STDIN"), data("-1\n"),
			join(query("COPY events (n) FROM STDIN"), data("6\n"), query("COPY events TO STDOUT")),
			join(query("COPY events (n) FROM STDIN"), harness.Step{harness.Sync()}, data("8\n"), harness.Step{harness.Sync()}),
			query("SELECT length('" + strings.Repeat("x", 2<<20) + "')"), query("TABLE events"),
			query("SELECT 1; DO 'BEGIN RAISE NOTICE ''next''; END'"), query("SET application_name = z; SELECT add(); WITH one AS (SELECT 1) TABLE one"),
		} {
			harness.Compare(t, direct, proxied, step)
		}
		proxied.MustQuery(t, "SELECT set_config('TimeZone', 'Asia/Tokyo', true)")
		wantRows(t, proxied.MustQuery(t, "SHOW TimeZone"), proxied.Params["TimeZone"])
	})
}

func TestReplicationConnectionGetsInWhileEveryBackendIsStuck(t *testing.T) {
	t.Parallel()
	s, _, logical := logicalSite(t, harness.Installs(t)[0], map[string]string{}, "--max-backends", "8")
	s.direct.Dial(t).MustQuery(t, "BEGIN; LOCK events")
	clients := make([]*harness.Client, 6)
	for i := range clients {
		clients[i] = s.proxied.Dial(t)
	}
	for _, c := range clients {
		harness.Must(t, c.Send(harness.Query("TABLE events")))
	}
	harness.Eventually(t, "all to wait", func() bool {
		return s.direct.Value(t, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'relation'") == "5"
	})
	for range 2 {
		logical.Dial(t).MustQuery(t, "IDENTIFY_SYSTEM")
	}
}

func TestReplicationRoleThatMayNotSeeLocksReadsAndSkipsDurably(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s, _, logical := logicalSite(t, install, map[string]string{"synchronous_commit": "off", "wal_writer_delay": "10s", "autovacuum": "off"})
		s.direct.Exec(t, createSee, "CREATE ROLE cdc LOGIN REPLICATION; GRANT ALL ON seen TO cdc", "REVOKE ALL ON FUNCTION pg_lock_status FROM PUBLIC")
		client := logical.As("cdc", "").Dial(t)
		wantRows(t, client.MustQuery(t, "SELECT 2"), "2")
		wantDurableSkips(t, s, client)
		s.console.Exec(t, "PAUSE")
		client.MustQuery(t, "SELECT pg_catalog.set_config('search_path', '', false);")
	})
}

// Its own connection has gone on to other work, so another backend waits for the standby.
func TestCommitAmidAReplicationQueryWaitsAsLongAsItsClient(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s, pg, logical := logicalSite(t, install, map[string]string{"synchronous_commit": "local", "synchronous_standby_names": "standby", "autovacuum": "off"})
		waiting := func(longerThan string) string {
			return s.direct.Value(t, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query_start < now() - interval '"+longerThan+"'")
		}
		await := func(longerThan string) *harness.Client {
			client := logical.Dial(t)
			harness.Must(t, client.Send(harness.Query("BEGIN; "+insertEvent+"; COMMIT; SELECT 2")))
			harness.Eventually(t, "a wait", func() bool { return waiting(longerThan) == "1" })
			return client
		}
		await("0").Close()
		harness.Eventually(t, "the end of all waits", func() bool { return waiting("0") == "0" })

		client := await("11 s") // which no look-up would
		standby, err := pg.Standby(t.Context(), localpg.Options{})
		harness.Must(t, err)
		t.Cleanup(func() { harness.Must(t, standby.Stop()) })
		wantCode(t, client.Receive(), "")
	})
}
