package sessions

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// With a standby named, the node takes a snapshot on its own connection before it sends a query that commits.
func TestBackendLostWhileTheNodeTakesAMarkLeavesNoDoubt(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install, Settings: map[string]string{"synchronous_standby_names": "away", "synchronous_commit": "off"}})
		db := pg.NewDatabase(t, "CREATE TABLE t (n int)")
		r, err := faultlink.Start(pg.Addr)
		harness.Must(t, err)
		t.Cleanup(r.Close)
		proxy := harness.StartProxy(t, db.Via(r.Addr()).URL(), "--connect-timeout", "5m")
		c := db.Via(proxy.Addr).Dial(t)
		pid := c.MustQuery(t, "BEGIN; INSERT INTO t VALUES (1); SELECT (SELECT pid FROM pg_stat_get_activity(NULL) WHERE pid = pg_backend_pid())")[0]

		marks, resume := make(chan struct{}, 100), make(chan struct{})
		r.SetRule(func(m faultlink.Message) faultlink.Action {
			if m.Is(faultlink.ToServer, 'B') && bytes.Contains(m.Body, []byte("pgcarpool own")) {
				select {
				case marks <- struct{}{}:
				default:
				}
				<-resume
			}
			return faultlink.Action{}
		})
		harness.Eventually(t, "the health check to be held", func() bool { return len(marks) == 1 })
		harness.Must(t, c.Send(harness.Query("COMMIT; BEGIN")))
		harness.Eventually(t, "the mark to be held", func() bool { return len(marks) == 2 })
		links := r.Links()
		links[slices.IndexFunc(links, func(l *faultlink.Link) bool { return fmt.Sprint(l.PID()) == pid })].Cut()
		close(resume)
		if replies := c.Receive(); replies.Code() != "08006" {
			t.Errorf("got:\n%v", replies)
		}
	})
}

func TestPipelineTakesOneMark(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install, Settings: map[string]string{"synchronous_standby_names": "away", "synchronous_commit": "off"}})
		db := pg.NewDatabase(t, "CREATE TABLE t (n int)")
		r, err := faultlink.Start(pg.Addr)
		harness.Must(t, err)
		t.Cleanup(r.Close)
		c := db.Via(harness.StartProxy(t, db.Via(r.Addr()).URL()).Addr).With("synchronous_commit", "off").Dial(t)
		var own atomic.Int32
		r.SetRule(func(m faultlink.Message) faultlink.Action {
			if m.Is(faultlink.ToServer, 'B') && bytes.Contains(m.Body, []byte("pgcarpool own")) {
				own.Add(1)
			}
			return faultlink.Action{}
		})
		const statements = 2000 // health checks could not add up to half as many
		expectEnding(t, c.Do(parseMessages(t, "P - TABLE t | "+strings.Repeat("B | E | ", statements)+"S")), "", "I")
		if n := own.Load(); n > statements/2 {
			t.Errorf("%d queries of the node's own", n)
		}
	})
}
