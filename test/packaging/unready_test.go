//go:build packaging

package packaging

import (
	"fmt"
	"io"
	"net"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestLockThatStallsAllNodesDropsNoCancelOrLogin(t *testing.T) {
	const budget = 6
	stats := filepath.Join(t.TempDir(), "s")
	b := startEdited(t, []string{"\nglobal\n", "\nglobal\n    stats socket " + stats + "\n"}, fmt.Sprint("--max-backends=", budget), "--backend-wait=10m")
	other := harness.Newest(t).NewDatabase(t).Via(b.front.Addr)
	writer := b.front.Dial(t)
	b.direct.Dial(t).MustQuery(t, "BEGIN; LOCK events")
	harness.Must(t, writer.Send(harness.Query("UPDATE events SET n = 1")))
	harness.Eventually(t, "the update to wait", func() bool {
		return b.direct.Value(t, "SELECT count(*) FROM pg_locks WHERE NOT granted") == "1"
	})
	var readers []*harness.Client
	for _, node := range slices.Repeat(b.nodes, budget+1) {
		readers = append(readers, b.direct.Via(node.Addr).Dial(t))
	}
	for _, reader := range readers {
		harness.Must(t, reader.Send(harness.Query("TABLE events")))
	}
	harness.Eventually(t, "HAProxy to find all nodes unready", func() bool { return allAreDown(t, stats) })

	if err := writer.Cancel(b.front.Addr); err != nil {
		t.Fatalf("the cancel request got %v", err)
	}
	if reply := writer.Receive(); reply.Code() != "57014" {
		t.Fatalf("the cancelled update got:\n%s", reply)
	}
	harness.Eventually(t, "HAProxy to find all nodes unready again", func() bool { return allAreDown(t, stats) })
	other.Dial(t).MustQuery(t, "SELECT count(*) FROM pg_class")
}

// allAreDown asks HAProxy about the backend that checks /readyz.
func allAreDown(t *testing.T, socket string) bool {
	t.Helper()
	conn, err := net.Dial("unix", socket)
	harness.Must(t, err)
	defer conn.Close()
	_, err = io.WriteString(conn, "show stat\n")
	harness.Must(t, err)
	table, err := io.ReadAll(conn)
	harness.Must(t, err)
	return regexp.MustCompile(`(?m)^pgcarpool,BACKEND,.*,DOWN,`).Match(table)
}
