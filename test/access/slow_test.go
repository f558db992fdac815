package access

import (
	"bytes"
	"io"
	"os/exec"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

const (
	// wideRows are more than the sockets on both sides of a node hold.
	wideRows = 100_000
	wide     = "CREATE VIEW wide AS SELECT lpad(i::text, 1000) FROM generate_series(1, 100000) i"
	// slowFor outlasts the default session-silence.
	slowFor = 40 * time.Second
)

func TestDumpIntoAStalledPipeFinishes(t *testing.T) {
	s := oneSite(t, wide, "CREATE TABLE dumped AS TABLE wide")
	proxied := s.admin.Via(harness.StartProxy(t, s.URL).Addr)
	dump := exec.CommandContext(t.Context(), harness.Installs(t)[0].Path("pg_dump"), "-d", proxied.URL())
	dump.Stderr = t.Output()
	pipe, err := dump.StdoutPipe()
	harness.Must(t, err)
	harness.Must(t, dump.Start())
	harness.Eventually(t, "the server to be held back", func() bool { return heldBack(t, s) })
	time.Sleep(slowFor)
	text, err := io.ReadAll(pipe)
	harness.Must(t, err)
	harness.Must(t, dump.Wait())
	expect(t, "rows", bytes.Count(text, []byte("\n"+string(bytes.Repeat([]byte(" "), 900)))), wideRows)
}

func TestClientThatReadsTenKilobytesASecondGetsEveryRow(t *testing.T) {
	s := oneSite(t, wide)
	conn, err := connect(s.admin.Via(harness.StartProxy(t, s.URL).Addr).URL())
	harness.Must(t, err)
	defer conn.Conn().Close()
	result, rows := conn.ExecParams(t.Context(), "TABLE wide", nil, nil, nil, nil), 0
	for end := time.Now().Add(slowFor); time.Now().Before(end) && result.NextRow(); rows++ {
		time.Sleep(100 * time.Millisecond)
	}
	expect(t, "the server is still held back", heldBack(t, s), true)
	for result.NextRow() {
		rows++
	}
	_, err = result.Close()
	harness.Must(t, err)
	expect(t, "rows", rows, wideRows)
}

func TestClientThatReadsNothingLosesItsBackendAndLocks(t *testing.T) {
	s := oneSite(t, wide)
	proxy := harness.StartProxy(t, s.URL, "--client-stall-timeout", "1s")
	c := s.admin.Via(proxy.Addr).Dial(t)
	c.MustQuery(t, "BEGIN; LOCK t")
	harness.Must(t, c.Send(harness.Query("TABLE wide")))
	s.admin.Exec(t, insert)
	expect(t, "the client is cut off", c.Receive().Broken(), true)
	proxy.AwaitLog(t, "holds a backend and does not read")
}

func heldBack(t *testing.T, s site) bool {
	return s.admin.Value(t, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'ClientWrite'") == "1"
}
