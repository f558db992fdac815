//go:build drivers

package drivers

import (
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// TestInserts has several connections of each set-up insert at once. Their
// rows must share commits, and each must get its own ID or its own error.
func TestInserts(t *testing.T) {
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := startServer(t, install)
		eachSetup(t, setups, func(t *testing.T, s setup, sslmode string) {
			// Five backends allow one flush at a time, so all rows that gather behind it share the next.
			site := startSiteWith(t, pg, sslmode, append([]string{"--max-backends", "5"}, harness.OutwaitLocks...), "ALTER TABLE history ADD UNIQUE (workflow_id, seq)")
			site.network.SetDelay(time.Millisecond) // rows gather behind a running flush
			alone := startClient(t, s, site.direct)
			clients := make([]*client, 4)
			for i := range clients {
				clients[i] = startClient(t, s, site.proxied)
			}

			// A form's first row runs alone if its study is slow, so another client goes through the driver's forms first.
			site.warmUp(t, startClient(t, s, site.proxied))
			before := site.proxy.Metrics(t)
			site.warmUp(t, clients...)
			if s.inTransaction {
				site.requireMerged(t, before, 0)
			} else {
				site.requireMerged(t, before, len(clients)*steadyAfter)
				site.requireSharedCommit(t, clients)
			}

			site.requireOwnErrors(t, clients, alone)
			if !s.inTransaction {
				site.requireSharedCommit(t, clients) // drivers clean up after an error
			}
			site.audit(t)
		})
	})
}

func (s *site) requireMerged(t *testing.T, since harness.Metrics, want int) {
	t.Helper()
	if metrics := s.proxy.Metrics(t).Since(since); metrics.Inserts("merged") != want {
		t.Fatalf("%d inserts merged, want %d; %d were replayed and %d passed through",
			metrics.Inserts("merged"), want, metrics.Inserts("replayed"), metrics.Inserts("passed"))
	}
}

// requireSharedCommit inserts until every client has shared a commit with another.
func (s *site) requireSharedCommit(t *testing.T, clients []*client) {
	t.Helper()
	shared := map[*client]bool{}
	harness.Eventually(t, "each client to share a commit", func() bool {
		clients = append(slices.Clone(clients[1:]), clients[0]) // the first may go alone
		ids := s.insertGathered(t, clients)
		commits := s.commits(t, ids)
		for i := range ids {
			others := slices.Delete(slices.Clone(ids), i, i+1)
			if s.commits(t, others) == commits {
				shared[clients[i]] = true
			}
		}
		return len(shared) == len(clients)
	})
}

// requireOwnErrors has each client send each kind of bad row while the others
// send good ones. Its error must read as the one that alone gets without a proxy.
func (s *site) requireOwnErrors(t *testing.T, clients []*client, alone *client) {
	t.Helper()
	stored := s.owned[s.insertTogether(t, alone)[0]]
	faults := []struct {
		state string
		spoil func(*row)
	}{
		{"23505", func(r *row) { r.Workflow, r.Seq = stored.Workflow, stored.Seq }},
		{"23514", func(r *row) { r.Seq = -1 }},
		{"23502", func(r *row) { r.Kind = "" }},
		{"22001", func(r *row) { r.Kind = strings.Repeat("long", 21) }},
		{"22P05", func(r *row) { r.Payload = `{"text": "\u0000"}` }},
	}
	for _, fault := range faults {
		for i, offender := range clients {
			bad := s.newRow()
			fault.spoil(&bad)
			want := alone.insert(t, bad)
			if want.state != fault.state {
				t.Fatalf("without the proxy, the error is %+v, want SQLSTATE %s", want, fault.state)
			}
			others := slices.Delete(slices.Clone(clients), i, i+1)
			ahead := s.newRow() // keeps a flush running, so that the bad row has batch mates
			others[0].send(t, ahead)
			offender.send(t, bad)
			s.insertTogether(t, others[1:]...)
			s.acknowledge(t, ahead, others[0].receive(t))
			if got := offender.receive(t); withoutDefaults(got) != withoutDefaults(want) {
				t.Errorf("through the proxy:\n%+v\nwithout it:\n%+v", got, want)
			}
		}
	}
}

// defaults matches the ID and the time in an error that quotes the failing row.
var defaults = regexp.MustCompile(`contains \(\d+|\d{4}-\d\d-\d\d [\d:.]+`)

func withoutDefaults(r reply) reply {
	r.message = defaults.ReplaceAllString(r.message, "")
	return r
}
