package load

import (
	"net"
	"net/url"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// fake is a server for simple queries. Its answer function returns what comes
// before ReadyForQuery, or nil to close the connection.
type fake struct {
	addr   string
	answer func(sql []byte) []byte
}

func startFake(t *testing.T, answer func(sql []byte) []byte) *fake {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	harness.Must(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	f := &fake{addr: listener.Addr().String(), answer: answer}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go f.serve(conn)
		}
	}()
	return f
}

func (f *fake) serve(conn net.Conn) {
	defer conn.Close()
	if _, err := pgproto3.NewBackend(conn, conn).ReceiveStartupMessage(); err != nil {
		return
	}
	reply, _ := (&pgproto3.AuthenticationOk{}).Encode(nil)
	for in := wire.NewReader(conn, 1024, 1<<20); reply != nil; {
		_, _ = conn.Write(wire.AppendReadyForQuery(reply, 'I'))
		typ, sql, err := in.Next()
		if err != nil || typ != wire.MsgQuery {
			return
		}
		reply = f.answer(sql)
	}
}

func inserted([]byte) []byte {
	return wire.AppendCommandComplete(wire.AppendDataRow(nil, [][]byte{[]byte("7")}), "INSERT 0 1")
}

// runOne runs one client for some attempts.
func runOne(t *testing.T, config Config, readBack float64, servers ...*fake) record.Client {
	spec := workload.Defaults()
	spec.Clients, spec.ReadBack = 1, readBack
	w, err := workload.New(spec)
	harness.Must(t, err)
	for _, f := range servers {
		config.Addrs = append(config.Addrs, f.addr)
	}
	config.Mode, config.URL = "simple", (&url.URL{Scheme: "postgres", Host: servers[0].addr, RawQuery: "sslmode=disable"}).String()
	run, err := Start(t.Context(), w, config)
	harness.Must(t, err)
	run.Wait()
	return run.Stop().Clients[0]
}

func TestAClientMovesOnAndNeverResends(t *testing.T) {
	for name, reply := range map[string]func() []byte{
		"closed":  func() []byte { return nil },
		"08007":   func() []byte { return wire.Errorf("08007", "unknown").Append(nil) },
		"fatal":   func() []byte { return wire.Fatalf("57P01", "terminated").Append(nil) },
		"silence": func() []byte { <-t.Context().Done(); return nil },
	} {
		var mu sync.Mutex
		var seen []record.Token
		note := func(sql []byte) {
			mu.Lock()
			defer mu.Unlock()
			seen = slices.AppendSeq(seen, workload.Tokens(sql))
		}
		failing := startFake(t, func(sql []byte) []byte { note(sql); return reply() })
		sound := startFake(t, func(sql []byte) []byte { note(sql); return inserted(sql) })
		got := runOne(t, Config{Limit: 2, Timeout: 2 * time.Second}, 0, failing, sound)
		first, second := got.Attempts[0], got.Attempts[1]
		if first.Outcome != record.Uncertain || first.Node != 0 || second.Outcome != record.Acked || second.Node != 1 || second.Value != 7 {
			t.Errorf("%s: %+v", name, got)
		}
		mu.Lock()
		if !slices.Equal(seen, []record.Token{0, 1}) || len(got.Connects) != 2 {
			t.Errorf("%s: the servers saw %v on %d connections", name, seen, len(got.Connects))
		}
		mu.Unlock()
	}
}

func TestAClientNoticesWrongReplies(t *testing.T) {
	detailed := wire.Errorf("23505", "duplicate")
	detailed.Detail = "Key (seq)=(999) already exists."
	for want, answer := range map[record.Flags]func([]byte) []byte{
		record.Seen:    inserted,
		record.Foreign: func([]byte) []byte { return detailed.Append(nil) },
		record.Garbled | record.Unseen: func([]byte) []byte {
			return wire.AppendCommandComplete(nil, "INSERT 0 1")
		},
	} {
		if got := runOne(t, Config{Limit: 1}, 1, startFake(t, answer)).Attempts[0]; got.Flags != want {
			t.Errorf("got %+v, want flags %b", got, want)
		}
	}
}

func TestASlowReplyDoesNotMoveTheSchedule(t *testing.T) {
	slow := startFake(t, func(sql []byte) []byte {
		time.Sleep(10 * time.Millisecond)
		return inserted(sql)
	})
	attempts := runOne(t, Config{Limit: 4, Rate: 1000}, 0, slow).Attempts
	if first, last := attempts[0], attempts[3]; last.Due-first.Due != 3*time.Millisecond || last.Sent-last.Due < 25*time.Millisecond {
		t.Errorf("%+v", attempts)
	}
}

func TestHoldersBlockRowsAndStoreNothing(t *testing.T) {
	spec := workload.Defaults()
	spec.Clients, spec.Held = 2, 0.5
	w, err := workload.New(spec)
	harness.Must(t, err)
	db := harness.Newest(t).NewDatabase(t)
	harness.Must(t, w.Create(t.Context(), db.URL()))
	run, err := Start(t.Context(), w, Config{URL: db.URL(), Rate: 20})
	harness.Must(t, err)
	conn := db.Pgx(t)
	harness.Eventually(t, "a row to wait for a holder", func() (waits bool) {
		harness.Must(t, conn.QueryRow(t.Context(), `SELECT EXISTS (SELECT FROM pg_stat_activity
			WHERE datname = current_database() AND wait_event = 'transactionid' AND query LIKE 'INSERT%')`).Scan(&waits))
		return waits
	})
	run.Stop()
	harness.Must(t, run.Err())
	var stored int
	harness.Must(t, conn.QueryRow(t.Context(), "SELECT count(*) FROM "+w.Table(0)+" WHERE (payload->>'token')::bigint >> 32 = 2").Scan(&stored))
	if stored > 0 {
		t.Errorf("%d of the holders' rows were committed", stored)
	}
}
