//go:build packaging

package packaging

import (
	"crypto/tls"
	"database/sql"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	_ "github.com/lib/pq" // the driver that resends after an orderly close

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

const insert = "INSERT INTO events (n) VALUES ($1)"

// balanced is the example: HAProxy, three nodes, and a relay to the database.
type balanced struct {
	direct  harness.Target
	front   harness.Target
	relay   *faultlink.Relay
	nodes   []*harness.Proxy
	haproxy *exec.Cmd
	db      *sql.DB
}

// startBalanced runs the example with only its addresses and size changed.
func startBalanced(t *testing.T) *balanced {
	t.Helper()
	return startEdited(t, nil)
}

// startEdited also takes pairs of old and new text for the example, and flags for the nodes.
func startEdited(t *testing.T, edits []string, flags ...string) *balanced {
	t.Helper()
	pg := harness.Newest(t)
	b := &balanced{direct: pg.NewDatabase(t, "CREATE TABLE events (n bigint)")} // a key would hide a resend
	var err error
	b.relay, err = faultlink.Start(pg.Addr)
	harness.Must(t, err)
	t.Cleanup(b.relay.Close)

	harness.Run(t, ".", "nft", "-f", "../../packaging/haproxy.nft")
	b.front = b.direct.Via("127.0.0.1:5432")
	replace := append([]string{"maxconn 9000", "maxconn 400"}, edits...)
	var peers []string
	for id := 1; id <= 3; id++ {
		node := harness.NewProxy(t, pg.Admin().Via(b.relay.Addr()).URL(), fmt.Sprint("--node-id=", id), "--drain-delay=3s", harness.TrustAll(t))
		_, port, _ := net.SplitHostPort(node.HTTP)
		replace = append(replace, fmt.Sprintf("node%d.example.com:6432 port 9432", id), node.Addr+" port "+port)
		b.nodes, peers = append(b.nodes, node), append(peers, fmt.Sprint(id, "=", node.Addr))
	}
	for _, node := range b.nodes {
		node.Args = append(node.Args, "--peers", strings.Join(peers, ","))
		node.Args = append(node.Args, flags...)
		node.Start(t)
		node.AwaitReady(t)
	}
	b.haproxy = startHAProxy(t, strings.NewReplacer(replace...))
	b.awaitLogin(t)

	b.db, err = sql.Open("postgres", b.front.URL())
	harness.Must(t, err)
	t.Cleanup(func() { b.db.Close() })
	return b
}

func (b *balanced) awaitLogin(t *testing.T) {
	t.Helper()
	harness.Eventually(t, "HAProxy to pass a login", func() bool {
		conn, err := pgconn.Connect(t.Context(), b.front.URL())
		return err == nil && conn.Close(t.Context()) == nil
	})
}

func startHAProxy(t *testing.T, edits *strings.Replacer) *exec.Cmd {
	t.Helper()
	example, err := os.ReadFile("../../packaging/haproxy.cfg")
	harness.Must(t, err)
	path := filepath.Join(t.TempDir(), "haproxy.cfg")
	harness.Must(t, os.WriteFile(path, []byte(edits.Replace(string(example))), 0o600))

	cmd := exec.Command("haproxy", "-db", "-f", path)
	cmd.Stdout, cmd.Stderr = t.Output(), t.Output()
	cmd.SysProcAttr = localpg.ChildAttr(syscall.SIGKILL)
	harness.Must(t, cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Process.Kill() // a test may have done so
		_ = cmd.Wait()
	})
	return cmd
}

// study has each node merge the insert once, since a form's first row may run alone.
func (b *balanced) study(t *testing.T) {
	t.Helper()
	for _, node := range b.nodes {
		db, err := sql.Open("postgres", b.direct.Via(node.Addr).URL())
		harness.Must(t, err)
		if !node.Merges(t, func() {
			_, err := db.ExecContext(t.Context(), insert, 0)
			harness.Must(t, err)
		}) {
			t.Fatal("the insert is not merged")
		}
		harness.Must(t, db.Close())
		harness.Eventually(t, "the row to leave", func() bool { return node.Metrics(t).Parked() == 0 })
	}
	b.direct.Exec(t, "DELETE FROM events")
}

// insertAndKill calls kill when an insert has committed and its node does not know yet.
func (b *balanced) insertAndKill(t *testing.T, kill func(*balanced)) (stored string, err error) {
	t.Helper()
	b.study(t)
	rule, committed := faultlink.Once(func(m faultlink.Message) bool {
		return m.Is(faultlink.ToClient, wire.MsgReadyForQuery) && m.Link.IsFlush() && m.Link.Inserted()
	}, faultlink.Action{Send: faultlink.Nothing, Then: faultlink.Freeze})
	b.relay.SetRule(rule)

	result := make(chan error, 1)
	go func() {
		_, err := b.db.ExecContext(t.Context(), insert, 1)
		result <- err
	}()
	select {
	case <-committed:
	case err := <-result:
		t.Fatalf("the insert ended without a flush, with error %v", err)
	}
	kill(b)
	err = <-result
	return b.direct.Value(t, "SELECT count(*) FROM events"), err
}

func TestDeathDuringACommit(t *testing.T) {
	killNode := func(b *balanced) {
		b.nodes[slices.IndexFunc(b.nodes, func(node *harness.Proxy) bool { return node.Metrics(t).Parked() > 0 })].Kill()
	}
	for name, kill := range map[string]func(*balanced){
		"of a node is a reset":  killNode,
		"of HAProxy is a reset": func(b *balanced) { harness.Must(t, b.haproxy.Process.Kill()) },
	} {
		t.Run(name, func(t *testing.T) {
			if stored, err := startBalanced(t).insertAndKill(t, kill); stored != "1" || !errors.Is(err, syscall.ECONNRESET) {
				t.Errorf("%s rows are stored, and the client got error %v", stored, err)
			}
		})
	}
	t.Run("would be a duplicate without the nftables rule", func(t *testing.T) {
		b := startBalanced(t)
		harness.Run(t, ".", "nft", "delete table inet pgcarpool")
		if stored, err := b.insertAndKill(t, killNode); stored != "2" || err != nil {
			t.Errorf("%s rows are stored, and the client got error %v", stored, err)
		}
	})
}

// The link is slow, so HAProxy has not sent all of the reply when it closes, and the close travels with data.
func TestDeathWithinALongReplyIsAReset(t *testing.T) {
	b := startBalanced(t)
	harness.Run(t, ".", "ip", "link", "set", "lo", "mtu", "1500")
	harness.Run(t, ".", "tc", "qdisc", "add", "dev", "lo", "root", "tbf", "rate", "100mbit", "burst", "16k", "latency", "50ms")
	defer harness.Run(t, ".", "ip", "link", "set", "lo", "mtu", "65536")
	defer harness.Run(t, ".", "tc", "qdisc", "del", "dev", "lo", "root")
	for try := range 8 {
		b.awaitLogin(t)
		client := b.front.Dial(t)
		harness.Must(t, client.Send(harness.Query("SELECT repeat('x', 1000), pg_sleep(n / 900 * 600) FROM generate_series(1, 900) n")))
		_, err := io.CopyN(io.Discard, client.Conn, int64(try+1)*80_000)
		harness.Must(t, err)
		for _, node := range b.nodes {
			node.Kill()
		}
		if _, err := io.Copy(io.Discard, client.Conn); !errors.Is(err, syscall.ECONNRESET) {
			t.Fatalf("the reply ended with error %v", err)
		}
		for _, node := range b.nodes {
			node.Start(t)
			node.AwaitReady(t)
		}
	}
}

func TestRefusalsAndCancelsStillArrive(t *testing.T) {
	t.Run("as it is", func(t *testing.T) { refuseAndCancel(t, startBalanced(t)) })
	t.Run("with the PROXY protocol", func(t *testing.T) {
		refuseAndCancel(t, startEdited(t, []string{"default-server check", "default-server send-proxy-v2 check"}, "--proxy-protocol-from=127.0.0.1"))
	})
}

func refuseAndCancel(t *testing.T, b *balanced) {
	for range 50 {
		_, err := pgconn.Connect(t.Context(), b.front.As("nobody", "").URL())
		if refusal, ok := errors.AsType[*pgconn.PgError](err); !ok || refusal.Code != "28000" {
			t.Fatalf("an unknown role got %v", err)
		}
	}
	for i := range 6 { // enough for a request to land on each node
		client := b.front.Dial(t)
		harness.Must(t, client.Send(harness.Query("SELECT pg_sleep(600)")))
		harness.Eventually(t, "the statement to run", func() bool {
			return b.direct.Value(t, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'") == "1"
		})
		cancelInOrder(t, client, b.front.Addr, i%2 == 1)
		if reply := client.Receive(); reply.Code() != "57014" {
			t.Fatalf("a cancelled statement got:\n%s", reply)
		}
	}
}

// cancelInOrder demands an orderly close of the request's connection. A reset ends an application that uses postgres.js 3.
func cancelInOrder(t *testing.T, client *harness.Client, addr string, asksForTLS bool) {
	t.Helper()
	request, err := (&pgproto3.CancelRequest{ProcessID: client.PID, SecretKey: client.Secret}).Encode(nil)
	harness.Must(t, err)
	conn, err := net.DialTimeout("tcp", addr, harness.Patience)
	harness.Must(t, err)
	defer conn.Close()
	harness.Must(t, conn.SetDeadline(time.Now().Add(harness.Patience)))
	if asksForTLS {
		ask, _ := (&pgproto3.SSLRequest{}).Encode(nil)
		_, err = conn.Write(ask)
		harness.Must(t, err)
		_, err = io.ReadFull(conn, make([]byte, 1))
		harness.Must(t, err)
	}
	_, err = conn.Write(request)
	harness.Must(t, err)
	_, err = io.Copy(io.Discard, conn)
	harness.Must(t, err)
}

// libpq reports a cancel as failed unless its TLS ends in order.
func TestEncryptedCancelEndsInOrder(t *testing.T) {
	dir := t.TempDir()
	harness.Run(t, dir, "openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=node", "-out", "cert", "-keyout", "key")
	b := startEdited(t, nil, "--tls-cert", filepath.Join(dir, "cert"), "--tls-key", filepath.Join(dir, "key"))
	client := b.front.Dial(t)
	request, err := (&pgproto3.CancelRequest{ProcessID: client.PID, SecretKey: client.Secret}).Encode(nil)
	harness.Must(t, err)
	for range 40 {
		conn, err := tls.Dial("tcp", b.front.Addr, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"postgresql"}})
		harness.Must(t, err)
		harness.Must(t, conn.SetDeadline(time.Now().Add(harness.Patience)))
		_, err = conn.Write(request)
		harness.Must(t, err)
		_, err = io.Copy(io.Discard, conn)
		harness.Must(t, err)
		conn.Close()
	}
}

// restartUnderLoad stops and starts each node in turn while lib/pq inserts. It
// checks that no row is stored twice and no acknowledged one is missing, and
// returns the errors that clients got.
func restartUnderLoad(t *testing.T, rounds int, stop func(*harness.Proxy)) (failures []error) {
	const clients, rowsBetween = 60, 2000
	b := startBalanced(t)
	b.db.SetMaxIdleConns(clients)
	var (
		inserting sync.WaitGroup
		sent      atomic.Int64
		done      atomic.Bool
		failed    sync.Map // from row to error
	)
	finish := func() {
		done.Store(true)
		inserting.Wait()
	}
	defer finish()
	for range clients {
		inserting.Go(func() {
			for !done.Load() {
				n := sent.Add(1)
				if _, err := b.db.ExecContext(t.Context(), insert, n); err != nil {
					failed.Store(n, err)
				}
			}
		})
	}
	for _, node := range slices.Repeat(b.nodes, rounds) {
		goal := sent.Load() + rowsBetween
		harness.Eventually(t, "the load to run", func() bool { return sent.Load() > goal })
		stop(node)
		node.Start(t)
		node.AwaitReady(t)
	}
	finish()

	if twice := b.direct.Rows(t, "SELECT n FROM events GROUP BY n HAVING count(*) > 1"); len(twice) > 0 {
		t.Errorf("rows stored twice: %v", twice)
	}
	for _, missing := range b.direct.Rows(t, fmt.Sprintf("SELECT generate_series(1, %d) EXCEPT SELECT n FROM events", sent.Load())) {
		n, err := strconv.ParseInt(missing, 10, 64)
		harness.Must(t, err)
		if _, told := failed.Load(n); !told {
			t.Errorf("row %d was acknowledged and is not stored", n)
		}
	}
	for _, err := range failed.Range {
		failures = append(failures, err.(error))
	}
	t.Logf("%d inserts, of which %d failed", sent.Load(), len(failures))
	return failures
}

func TestRollingRestartFailsNoInsert(t *testing.T) {
	failures := restartUnderLoad(t, 1, func(node *harness.Proxy) {
		node.Signal(t, syscall.SIGTERM)
		if status := node.Wait(t); status != 0 {
			t.Errorf("a node's exit status is %d", status)
		}
	})
	if len(failures) > 0 {
		t.Errorf("inserts failed: %v", failures)
	}
}

func TestKillsUnderLoadStoreNoRowTwice(t *testing.T) {
	if failures := restartUnderLoad(t, 5, (*harness.Proxy).Kill); len(failures) == 0 {
		t.Error("no kill met an insert under way")
	}
}
