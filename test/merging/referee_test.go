package merging

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// searchBudget bounds the statements spent looking for an order, which a wrong
// answer would otherwise spend in factorial number. Running out fails the test.
const searchBudget = 20_000

// outcome is what came of a set of inserts.
type outcome struct {
	replies []harness.Transcript // for each client
	stored  []string             // every row of every table
}

// referee looks for a serial order of direct inserts that explains an outcome.
type referee struct {
	t       *testing.T
	tables  *tables
	alone   func(client int) harness.Transcript // runs one client's insert directly
	claimed outcome

	replies []harness.Transcript // each client's latest direct replies
	applied []int                // the clients that have run since the tables were put back
	dead    map[string]bool      // states from which no order succeeds
	spent   int
}

// judge returns "" if the outcome is that of some serial order of the clients,
// or with inOrder, of their own order. Otherwise it returns the difference from
// their own order. The tables must be as they were when saved.
func judge(t *testing.T, tables *tables, claimed outcome, inOrder bool, alone func(int) harness.Transcript) string {
	r := &referee{t: t, tables: tables, alone: alone, claimed: claimed, dead: map[string]bool{}}
	r.replies = make([]harness.Transcript, len(claimed.replies))
	clients := make([]int, len(claimed.replies))
	for i := range clients {
		clients[i] = i
	}
	r.reach(clients)
	difference := r.difference()
	if difference == "" || inOrder {
		return difference
	}
	// A row that was refused or skipped most likely came after those that were stored.
	slices.SortStableFunc(clients, func(a, b int) int { return r.lateness(a) - r.lateness(b) })
	if r.search(nil, clients) {
		return ""
	}
	return fmt.Sprintf("%s\nno other order fits either (%d of %d statements spent)", difference, r.spent, searchBudget)
}

func (r *referee) lateness(client int) int {
	if isStored(r.claimed.replies[client]) {
		return 0
	}
	return 1
}

// isStored reports whether an insert neither failed nor was skipped.
func isStored(replies harness.Transcript) bool {
	return !replies.Failed() && !slices.ContainsFunc(replies, countsNone.MatchString)
}

var countsNone = regexp.MustCompile(`^CommandComplete (INSERT 0|UPDATE|DELETE) 0$`)

// search extends an order whose replies have all matched.
func (r *referee) search(order, rest []int) bool {
	stored := r.storedAfter(order)
	if len(rest) == 0 {
		return r.difference() == ""
	}
	done := make([]harness.Transcript, len(r.replies))
	for _, client := range order {
		done[client] = r.replies[client]
	}
	state := fmt.Sprint(slices.Sorted(slices.Values(rest)), attribute(stored, done))
	if r.dead[state] {
		return false
	}
	for i, client := range rest {
		if r.spent > searchBudget {
			return false
		}
		longer := append(slices.Clip(order), client)
		r.reach(longer)
		matches := slices.Equal(maskAll(r.replies[client]), maskAll(r.claimed.replies[client]))
		if matches && r.search(longer, slices.Concat(rest[:i], rest[i+1:])) {
			return true
		}
	}
	r.dead[state] = true
	return false
}

func (r *referee) storedAfter(order []int) []string {
	r.reach(order)
	return r.tables.dump(r.t)
}

// reach brings the database to its state after the clients have run in this order.
func (r *referee) reach(order []int) {
	if len(r.applied) > len(order) || !slices.Equal(r.applied, order[:len(r.applied)]) {
		r.tables.restore(r.t)
		r.applied = nil
	}
	for _, client := range order[len(r.applied):] {
		r.spent++
		r.replies[client] = r.alone(client)
		if r.replies[client].Broken() {
			r.t.Fatalf("a direct connection broke:\n%v", r.replies[client])
		}
		r.applied = append(r.applied, client)
	}
}

// difference compares the claim with the direct run that has just ended.
func (r *referee) difference() string {
	var report strings.Builder
	for client, got := range r.claimed.replies {
		if want, got := maskAll(r.replies[client]), maskAll(got); !slices.Equal(want, got) {
			fmt.Fprintf(&report, "client %d, direct:\n%s\nclient %[1]d, proxied:\n%[3]s\n", client+1, indent(want), indent(got))
		}
	}
	want, got := attribute(r.tables.dump(r.t), r.replies), attribute(r.claimed.stored, r.claimed.replies)
	if diff := cmp.Diff(want, got); diff != "" {
		fmt.Fprintf(&report, "tables (-direct +proxied):\n%.4000s", diff)
	}
	return report.String()
}

func indent(lines []string) string {
	shown := make([]string, len(lines))
	for i, line := range lines {
		shown[i] = fmt.Sprintf("    %.600s", line)
	}
	return strings.Join(shown, "\n")
}
