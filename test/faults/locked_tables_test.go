package faults

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Their rows take half of the backends, and no more. The last of those go only to tables that have none, so there must
// be more tables than that half for it to be filled whatever the order of the rows.
func TestRowsOfManyLockedTablesLeaveRoomForOthers(t *testing.T) {
	const tables, each = 13, 8
	r := newRig(t, harness.Newest(t), "--max-backends", "24")
	holder := r.db.Dial(t)
	var clients []*harness.Client
	for i := range tables {
		r.db.Exec(t, fmt.Sprintf("CREATE TABLE hot%d (v text)", i))
		if replies := r.dial().Do(harness.Extended(fmt.Sprintf("INSERT INTO hot%d VALUES ($1)", i), "small")); replies.Failed() {
			t.Fatal(replies)
		}
	}
	holder.MustQuery(t, "BEGIN")
	for i := range tables {
		holder.MustQuery(t, fmt.Sprintf("LOCK TABLE hot%d IN SHARE MODE", i))
		for range each {
			c := r.dial()
			harness.Must(t, c.Send(harness.Extended(fmt.Sprintf("INSERT INTO hot%d VALUES ($1)", i), strings.Repeat("x", 70<<10))))
			clients = append(clients, c)
		}
	}
	r.awaitBlocked(len(clients), 12)
	r.expectServed()
	r.awaitBlocked(len(clients), 12) // no lease has ended, so the count was not on its way up

	holder.MustQuery(t, "COMMIT")
	for _, c := range clients {
		if replies := c.Receive(); replies.Failed() {
			t.Error(replies)
		}
	}
}

// awaitBlocked waits until so many rows need a lock, and just so many of those have backends on which to wait for it.
func (r *rig) awaitBlocked(rows, backends int) {
	r.Helper()
	var parked, waiting, leased int
	defer func() {
		r.Logf("%d rows are parked, and %d wait on backends; %d backends are leased", parked, waiting, leased)
	}()
	harness.Eventually(r, "the rows to be blocked", func() bool {
		m := r.proxy.Metrics(r)
		parked, waiting, leased = m.Parked(), int(m.Sum("pgcarpool_backends_leased", `class="waiter"`)), int(m.Sum("pgcarpool_backends_leased"))
		return parked == rows-backends && waiting == backends
	})
}

// awaitTurn waits until a row of the table has run alone, as its client's own text.
func (r *rig) awaitTurn(table string) {
	r.Helper()
	watcher := r.db.Dial(r)
	harness.Eventually(r, "a row of "+table+" to wait alone", func() bool {
		return len(watcher.MustQuery(r, "SELECT FROM pg_stat_activity WHERE datname = current_database() AND starts_with(query, 'INSERT INTO "+table+"')")) > 0
	})
}

// Rows of one table fill the share of those that wait for a lock. A row of another must get its answer when its own lock ends.
func TestRowsBlockedOnOneTableHoldUpNoOthers(t *testing.T) {
	const blocked = 10
	r := newRig(t, harness.Newest(t), "--max-backends", "24")
	r.db.Exec(t, "CREATE TABLE hot (k int PRIMARY KEY)")
	long, short := r.db.Dial(t), r.db.Dial(t)
	long.MustQuery(t, fmt.Sprintf("BEGIN; INSERT INTO hot SELECT generate_series(1, %d)", blocked))
	short.MustQuery(t, "BEGIN; INSERT INTO keyed (key) VALUES (1)")
	for k := range blocked {
		harness.Must(t, r.dial().Send(harness.Extended("INSERT INTO hot VALUES ($1)", k+1)))
	}
	r.awaitBlocked(blocked, 9)
	r.awaitTurn("hot")
	other := r.send(r.dial(), insertKeyed, 1)
	r.awaitTurn("keyed")

	short.MustQuery(t, "ROLLBACK")
	r.expect(other, acknowledged)
	long.MustQuery(t, "ROLLBACK")
}
