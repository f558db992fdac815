package faults

import (
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Large rows have a queue and a lane of their own.
func TestLargeRowsOfALockedTableLeaveRoomForOthers(t *testing.T) {
	const sql, waiting = "INSERT INTO hot (v) VALUES ($1)", 40
	r := newRig(t, harness.Newest(t), "--max-backends", "24")
	r.db.Exec(t, "CREATE TABLE hot (v text)")
	if replies := r.dial().Do(harness.Extended(sql, "small")); replies.Failed() {
		t.Fatal(replies)
	}
	holder := r.db.Dial(t)
	holder.MustQuery(t, "BEGIN; LOCK TABLE hot IN SHARE MODE")
	var clients []*harness.Client
	for range waiting {
		c := r.dial()
		harness.Must(t, c.Send(harness.Extended(sql, strings.Repeat("x", 70<<10))))
		clients = append(clients, c)
	}
	r.awaitBlocked(waiting, 9)
	r.expectServed()

	holder.MustQuery(t, "COMMIT")
	for _, c := range clients {
		if replies := c.Receive(); replies.Failed() {
			t.Error(replies)
		}
	}
}
