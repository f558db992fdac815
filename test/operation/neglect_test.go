package operation

import (
	"fmt"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestUnreadLogHoldsNothingUp(t *testing.T) {
	t.Parallel()
	unread, log, err := os.Pipe()
	harness.Must(t, err)
	defer unread.Close()
	defer log.Close()
	pg := harness.Newest(t)
	proxy := harness.NewProxy(t, pg.URL)
	proxy.Stderr = log
	proxy.Start(t)
	proxy.AwaitReady(t)
	s := siteOf(t, pg, proxy)

	console, logged := s.console.Dial(t), "ENABLE MERGING "+strings.Repeat("x", 60)+"."+strings.Repeat("y", 60)
	for thousands := 0; s.Metrics(t).Sum("pgcarpool_log_lines_dropped_total") == 0; thousands++ {
		if thousands == 100 {
			t.Fatal("no line has been dropped")
		}
		for range 1000 {
			wantCode(t, console.Query(logged), "42704")
			if t.Failed() {
				t.FailNow()
			}
		}
	}

	wantRefusal(t, s.proxied.As("nobody", ""), "28000")
	busy := s.proxied.Dial(t)
	busy.MustQuery(t, insertEvent)
	busy.MustQuery(t, "BEGIN; "+insertEvent)
	s.Signal(t, syscall.SIGTERM)
	s.Signal(t, syscall.SIGINT)
	if status := s.Wait(t); status != 1 {
		t.Errorf("exit status %d, want 1", status)
	}
}

func TestIdleHTTPConnectionsLeaveRoomForClients(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	const files = 1024
	harness.Must(t, unix.Prlimit(s.PID(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: files, Max: files}, nil))
	for i := range files + 100 {
		conn, err := net.Dial("tcp", s.HTTP)
		harness.Must(t, err)
		defer conn.Close()
		// A connection may be closed at any time, so errors mean nothing.
		fmt.Fprint(conn, []string{"GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n", "GET /hea", ""}[i%3])
	}

	s.AwaitReady(t) // so all those have been accepted
	s.proxied.Exec(t, insertEvent)
	if open := s.Metrics(t).Sum("process_open_fds"); open > files/8 {
		t.Errorf("the node has %v files open", open)
	}
}
