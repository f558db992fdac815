package access

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgcarpool/pgcarpool/internal/pg/password"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// stormer logs in with TLS and SCRAM from keys that it derives once. A real
// driver spends a millisecond on that for each login, which would spread the storm out.
type stormer struct {
	addr  string
	keys  password.Secret
	pause time.Duration // stands for that work, and for a network
}

func newStormer(t testing.TB, s site, addr string) stormer {
	server := password.Server{Verifier: password.ParseVerifier(s.admin.Value(t, "SELECT rolpassword FROM pg_authid WHERE rolname = 'app'"))}
	client, err := password.NewClient(password.FromText(s.app.Password), nil, nil)
	harness.Must(t, err)
	challenge, err := server.Challenge(client.Mechanism, client.First())
	harness.Must(t, err)
	proof, err := client.Final(challenge)
	harness.Must(t, err)
	keys, _, err := server.Check(proof)
	harness.Must(t, err)
	return stormer{addr: addr, keys: keys}
}

func (s stormer) logIn(raw net.Conn, name string) error {
	raw.SetDeadline(time.Now().Add(harness.Patience))
	if _, err := raw.Write(packet(tlsRequest, "")); err != nil {
		return err
	}
	if _, err := io.ReadFull(raw, make([]byte, 1)); err != nil {
		return err
	}
	conn := tls.Client(raw, &tls.Config{InsecureSkipVerify: true}) // channel binding proves the certificate
	if _, err := conn.Write(startupPacket(version30, "user", "app", "database", "postgres", "application_name", name)); err != nil {
		return err
	}
	binding := password.Binding(conn.ConnectionState().PeerCertificates[0])
	scram, err := password.NewClient(s.keys, []string{password.SCRAMPlus}, binding)
	frontend := pgproto3.NewFrontend(conn, conn)
	for err == nil {
		var message pgproto3.BackendMessage
		switch message, err = frontend.Receive(); m := message.(type) {
		case *pgproto3.AuthenticationSASL:
			frontend.Send(&pgproto3.SASLInitialResponse{AuthMechanism: scram.Mechanism, Data: scram.First()})
		case *pgproto3.AuthenticationSASLContinue:
			time.Sleep(s.pause)
			var proof []byte
			proof, err = scram.Final(m.Data)
			frontend.Send(&pgproto3.SASLResponse{Data: proof})
		case *pgproto3.ErrorResponse:
			err = errors.New(m.Message)
		case *pgproto3.ReadyForQuery:
			return nil
		}
		err = errors.Join(err, frontend.Flush())
	}
	return err
}

// storm connects n clients at once, and returns when all are in. Call leave to disconnect them.
func (s stormer) storm(t testing.TB, n int) (leave func()) {
	conns, failures := make([]net.Conn, n), make([]error, n)
	var clients sync.WaitGroup
	for i := range n {
		clients.Go(func() {
			if conns[i], failures[i] = net.Dial("tcp", s.addr); failures[i] == nil {
				failures[i] = s.logIn(conns[i], fmt.Sprint("worker ", i))
			}
		})
	}
	clients.Wait()
	if failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil }); len(failures) > 0 {
		t.Fatalf("%d logins failed, the first with: %v", len(failures), failures[0])
	}
	return func() {
		for _, conn := range conns {
			conn.Close()
		}
	}
}

func TestLoginStormDoesNotReachTheDatabase(t *testing.T) {
	s := oneSite(t)
	proxy := harness.StartProxy(t, s.URL, append(newIdentity(t, "proxy").flags(), "--login-cache", "1h")...)
	clients := newStormer(t, s, proxy.Addr)
	defer clients.storm(t, 1000)()
	// From cold: which method is asked for, whether the key works, the right to look up, and the look-up.
	expect(t, "trial logins", proxy.Metrics(t).Sum("pgcarpool_login_checks_total", `kind="login"`), 2)
	expect(t, "look-ups", proxy.Metrics(t).Sum("pgcarpool_login_checks_total", `kind="lookup"`), 2)
}

func TestWrongPasswordsAndUnknownNamesHoldUpNoOne(t *testing.T) {
	s := oneSite(t)
	proxy := harness.StartProxy(t, unprivileged(t, s), quickCache()...)
	app := s.app.Via(proxy.Addr)
	working := startCrowd(t, dialMany(t, app, 10), work(t, asApp))
	flood := startCrowd(t, make([]*harness.Client, 50), func(i int, _ *harness.Client) bool {
		target := app.As("app", rand.Text())
		if i%2 == 0 {
			target.User = rand.Text()
		}
		expectLogin(t, "a guess", target, "28P01")
		return true
	})
	for range 3 {
		flood.advance(t, 1)
		outwaitCache()
		expectLogin(t, "the right password", app, "ok")
		working.advance(t, 5)
		expect(t, "ready", proxy.Ready(), true)
	}
}

// stormCores are the node's. The clients need twice as many.
const stormCores = 4

// BenchmarkLoginStorm connects 10,000 clients at once while 200 others insert 1,000 rows a second. Run it with -benchtime 1x.
func BenchmarkLoginStorm(b *testing.B) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	harness.Must(b, err)
	for _, c := range []struct {
		name  string
		id    identity
		pause time.Duration
	}{{"ECDSA", newIdentity(b, "proxy"), 0}, {"RSA", identityOf(b, "proxy", key), 0}, {"slow-clients", newIdentity(b, "proxy"), 10 * time.Millisecond}} {
		b.Run(c.name, func(b *testing.B) {
			s := newSite(b, localpg.Options{HBA: passwordRules})
			b.Setenv("GOMAXPROCS", fmt.Sprint(stormCores))
			proxy := harness.StartProxy(b, s.URL, c.id.flags()...)
			clients := newStormer(b, s, proxy.Addr)
			clients.pause = c.pause
			floor := handshakeCost(b, c.id) * 10000 / stormCores
			stop := startBystanders(b, s, proxy)
			before, began := proxy.Metrics(b), time.Now()
			defer clients.storm(b, 10000)()
			ended, used := time.Now(), proxy.Metrics(b).Since(before)
			calm, during := stop(began, ended)
			b.ReportMetric(float64(ended.Sub(began)), "ns/op")
			b.ReportMetric(float64(ended.Sub(began))/float64(floor), "x-cryptography")
			b.ReportMetric(used.Sum("process_cpu_seconds_total")/floor.Seconds()/stormCores, "cpu-x-cryptography")
			b.ReportMetric(calm[len(calm)*99/100], "calm-p99-ms")
			b.ReportMetric(during[len(during)/2], "p50-ms")
			b.ReportMetric(during[len(during)*99/100], "p99-ms")
			b.ReportMetric(during[len(during)-1], "max-ms")
			b.ReportMetric(used.Sum("pgcarpool_backend_dials_total"), "db-logins")
			b.ReportMetric(used.Sum("pgcarpool_login_checks_total", `kind="lookup"`), "db-lookups")
			b.ReportMetric(used.Sum("pgcarpool_login_checks_total", `kind="stamp"`), "db-stamps")
		})
	}
}

// handshakeCost is the time of the server's side of one, in memory.
func handshakeCost(b *testing.B, id identity) time.Duration {
	const n = 300
	cert, err := tls.LoadX509KeyPair(id.certFile, id.keyFile)
	harness.Must(b, err)
	var total time.Duration
	for range n {
		near, far := net.Pipe()
		go func() { _ = tls.Client(near, &tls.Config{InsecureSkipVerify: true}).Handshake() }() // the server reports a failure
		timed := &waitlessConn{far, time.Now()}
		harness.Must(b, tls.Server(timed, &tls.Config{Certificates: []tls.Certificate{cert}, SessionTicketsDisabled: true}).Handshake())
		total += time.Since(timed.began)
	}
	return total / n
}

// waitlessConn moves began by the time that it waits for its peer to compute.
type waitlessConn struct {
	net.Conn
	began time.Time
}

func (c *waitlessConn) Read(p []byte) (int, error)  { return c.untimed(c.Conn.Read, p) }
func (c *waitlessConn) Write(p []byte) (int, error) { return c.untimed(c.Conn.Write, p) }

func (c *waitlessConn) untimed(move func([]byte) (int, error), p []byte) (int, error) {
	defer func(from time.Time) { c.began = c.began.Add(time.Since(from)) }(time.Now())
	return move(p)
}

// startBystanders runs pgbench, whose own process the storm's clients cannot
// slow. stop returns its sorted latencies in ms, before the storm and during it.
func startBystanders(b *testing.B, s site, proxy *harness.Proxy) (stop func(began, ended time.Time) (calm, during []float64)) {
	script := writeFile(b, "insert.sql", insert)
	pgbench := exec.CommandContext(b.Context(), s.Install.Path("pgbench"), "-n", "-M", "prepared", "-c", "200", "-R", "1000",
		"-T", "600", "-f", script, "-l", "--log-prefix", script, s.app.Via(proxy.Addr).URL())
	harness.Must(b, pgbench.Start())
	harness.Eventually(b, "the bystanders", func() bool { return proxy.Metrics(b).Inserts("merged") > 3000 })
	return func(began, ended time.Time) (calm, during []float64) {
		harness.Must(b, pgbench.Process.Signal(syscall.SIGALRM)) // as at the end of its time
		harness.Must(b, pgbench.Wait())
		log, err := os.ReadFile(fmt.Sprint(script, ".", pgbench.Process.Pid))
		harness.Must(b, err)
		for line := range strings.Lines(string(log)) {
			var skip, latency, seconds, micros int64
			_, err := fmt.Sscan(line, &skip, &skip, &latency, &skip, &seconds, &micros)
			harness.Must(b, err)
			due := time.Unix(seconds, 1000*(micros-latency))
			if ms := float64(latency) / 1000; due.After(began) && due.Before(ended) {
				during = append(during, ms)
			} else if due.Before(began) && began.Sub(due) < 2*time.Second {
				calm = append(calm, ms)
			}
		}
		slices.Sort(calm)
		slices.Sort(during)
		return calm, during
	}
}
