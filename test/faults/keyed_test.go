package faults

import (
	"bytes"
	"fmt"
	"sync"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// A write whose commit's reply is lost is uncertain. Sent again, it would add twice, or say that there was no row.
func TestLostKeyedWriteIsNotSentAgain(t *testing.T) {
	t.Parallel()
	writes := map[string]struct{ sql, leaves string }{
		"update": {"UPDATE tasks SET n = n + 1 WHERE k = $1", "1"},
		"delete": {"DELETE FROM tasks WHERE k = $1", "-1"},
	}
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		eachOf(t, writes, func(t *testing.T, w struct{ sql, leaves string }) {
			r := newRig(t, pg)
			r.db.Exec(t, "CREATE TABLE tasks (k text PRIMARY KEY, n int); INSERT INTO tasks VALUES ('the task', 0)")
			client := r.dial()
			harness.Eventually(t, "a merged write", func() bool {
				client.Do(harness.Extended(w.sql, "none"))
				return r.proxy.Metrics(t).Inserts("merged") > 0
			})
			var carriers sync.Map
			rule, _ := faultlink.Once(func(m faultlink.Message) bool {
				if bytes.Contains(m.Body, []byte("the task")) {
					carriers.Store(m.Link, true)
				}
				_, carried := carriers.Load(m.Link)
				return carried && m.Is(faultlink.ToClient, 'Z')
			}, cuts["close before reply"].action)
			r.setRule(rule)
			if replies := client.Do(harness.Extended(w.sql, "the task")); replies.Code() != "08007" {
				t.Errorf("want 08007, got:\n%v", replies)
			}
			r.db.Exec(t, fmt.Sprintf("DO $$BEGIN ASSERT (SELECT coalesce(max(n), -1) FROM tasks) = %s; END$$", w.leaves))
		})
	})
}

// A count of 0 may rest on a commit that the standby lacks.
func TestUpdateOfNoRowWaitsForTheStandby(t *testing.T) {
	eachOwnServer(t, waitsForStandby, func(r *rig) {
		r.db.Exec(r, "CREATE TABLE tasks (k int PRIMARY KEY, n int)")
		answer, client := make(chan harness.Transcript, 1), r.dial()
		harness.Eventually(r, "a merged update", func() bool {
			go func() { answer <- client.Do(harness.Extended("UPDATE tasks SET n = 1 WHERE k = $1", "1")) }()
			harness.Eventually(r, "an answer", func() bool {
				r.db.Exec(r, "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
				return len(answer) > 0
			})
			if r.proxy.Metrics(r).Inserts("merged") > 0 {
				r.Fatal("it succeeded with the standby away")
			}
			return (<-answer).Code() == "08007"
		})
	})
}
