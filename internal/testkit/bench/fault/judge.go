package fault

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
)

// aftermath is how long past a fault's end its effects may still reach a client,
// such as one that was between two rows when its node was killed.
const aftermath = time.Second

var (
	unknownOutcome = record.CodeOf("08007")
	shuttingDown   = record.CodeOf("57P01")
	noConnection   = record.CodeOf("08003")
)

// failure is an attempt that was refused or left uncertain.
type failure struct {
	*record.Attempt
	route route
	// passed is true if the connection may have been lost while the node was only
	// passing messages through: in a transaction, or for a connection's first Parse.
	passed bool
	// late is true if it went unsent into a connection whose last statement had failed.
	// A node that loses a backend reports the error, and closes the connection afterwards.
	late bool
	// saw is when the client had its last answer, unless that was a flush's commit, which a synchronous standby has.
	saw time.Duration
}

// rejected reports whether the connection ended between the statement's own error and its ReadyForQuery, or the ROLLBACK.
// A server sends its errors at once, so that can happen to a direct client too.
func (f failure) rejected() bool {
	return f.Outcome == record.Uncertain && f.Code != record.Code{} && !f.Code.Refusal()
}

// explains reports whether the fault gives a node the right to fail an attempt in this way.
func (e event) explains(f failure) bool {
	if f.Done < e.from || f.Sent > e.to+aftermath || (e.node != int(f.Node) && e.kind.reach < breaksPrimary) {
		return false
	}
	switch e.kind.reach {
	case slowsNode, upgradesNode:
		return false
	case drainsNode:
		return f.Outcome == record.Failed || f.Code == shuttingDown
	case killsNode:
		return f.Outcome == record.Uncertain && f.Code == record.Code{} || f.rejected()
	}
	switch {
	case f.Outcome == record.Failed, f.passed, f.late, e.dismisses(f):
		return true
	case f.Code != unknownOutcome:
		return false // some drivers answer any other end of a connection by resending
	}
	return f.route != unsent || e.kind.reach == silencesLinks || e.kind.reach == silencesPrimary
}

// dismisses reports whether the node has ended a client that a crash may have misled, while its request waited there.
// With a synchronous standby, that is only one whose last answer may have shown a commit behind the last that any node has confirmed.
// A row of a flush that was rolled back waits again, though a link has carried it. The audit demands that it is not stored.
func (e event) dismisses(f failure) bool {
	misled := e.unproved && e.kind.reach == breaksPrimary || e.lastCommit != 0 && f.saw >= e.lastCommit
	return misled && f.Code == shuttingDown && f.route != sentAlone
}

// judge finds the fault that explains each failure in the log. It rewrites the
// attempts that a node turned away unrun, or that had their error before it was killed,
// as failed. The audit then checks that they are not stored, and that such an error is their own.
func judge(w *workload.Workload, log *record.Log, events []event, routes map[record.Token]route, passed map[record.Token]bool) *Result {
	for i, e := range events {
		events[i].lastCommit = LastCommit(w, log, e.lost, passed)
	}
	result := newResult()
	tallies := make([]Tally, len(events))
	for _, c := range log.Clients {
		for n := range c.Attempts {
			a, token := &c.Attempts[n], record.NewToken(c.ID, n)
			if a.Done-a.Sent > recoveryLimit {
				result.noteUnexplained("waits of over "+recoveryLimit.String(), fmt.Sprintf("%v: %+v", token, *a))
			}
			if i := lastIndex(events, func(e event) bool { return a.Sent <= e.to && a.Done > e.undone }); i >= 0 {
				tallies[i].Stall = max(tallies[i].Stall, a.Done-max(a.Sent, events[i].undone))
			}
			if outlives(&c, n, events) {
				result.noteUnexplained("answers to a client that has stayed across a crash with no evidence", fmt.Sprintf("%v: %+v", token, *a))
			}
			if a.Outcome != record.Uncertain && (a.Outcome != record.Failed || !a.Code.Refusal()) {
				continue
			}
			f := failure{Attempt: a, route: routes[token]}
			f.passed = w.Row(token, a.Due).InTransaction || (a.Code != unknownOutcome && f.route == unsent && mayParse(w, &c, n))
			f.saw = SawBefore(w, &c, n, passed)
			f.late = a.Code == record.Code{} && f.route == unsent && followsError(w, &c, n)
			if i := lastIndex(events, func(e event) bool { return e.explains(f) }); i >= 0 {
				if events[i].storesNothing(f) {
					a.Outcome, a.Code = record.Failed, cmp.Or(a.Code, noConnection)
				}
				tallies[i].count(f)
				continue
			}
			result.noteUnexplained(describe(token, f, events))
		}
	}
	for i, e := range events {
		tallies[i].Injected = 1
		result.tally(e.kind.name, tallies[i])
	}
	return result
}

// outlives reports whether attempt n has succeeded after such a crash, on a connection that had had a success before.
func outlives(c *record.Client, n int, events []event) bool {
	if n == 0 || c.Attempts[n].Outcome != record.Acked {
		return false
	}
	return slices.ContainsFunc(events, func(e event) bool {
		if !e.unsealed || c.Attempts[n].Sent <= e.to || c.Attempts[n-1].Sent > e.to {
			return false
		}
		return slices.ContainsFunc(c.Attempts[firstOnConnection(c, n):n], func(a record.Attempt) bool { return a.Outcome == record.Acked && a.Done < e.from })
	})
}

// firstOnConnection returns the earliest attempt that shares attempt n's connection.
func firstOnConnection(c *record.Client, n int) int {
	connect := lastIndex(c.Connects, func(made record.Connect) bool { return made.At.Truncate(time.Microsecond) <= c.Attempts[n].Sent })
	for n > 0 && c.Attempts[n-1].Done > c.Connects[connect].At {
		n--
	}
	return n
}

func rowOf(w *workload.Workload, c *record.Client, n int) *workload.Row {
	return new(w.Row(record.NewToken(c.ID, n), c.Attempts[n].Due))
}

// mayParse reports whether attempt n is its connection's first use of its statement.
func mayParse(w *workload.Workload, c *record.Client, n int) bool {
	for i := firstOnConnection(c, n); i < n; i++ {
		if w.Statement(rowOf(w, c, i)) == w.Statement(rowOf(w, c, n)) && !c.Attempts[i].Code.Refusal() {
			return false
		}
	}
	return true
}

// followsError reports whether the statement before attempt n on its connection
// failed. That may have been the select that reads a row back.
func followsError(w *workload.Workload, c *record.Client, n int) bool {
	if firstOnConnection(c, n) == n {
		return false
	}
	before := &c.Attempts[n-1]
	return before.Outcome == record.Failed || (before.Outcome == record.Acked && before.Flags == 0 && rowOf(w, c, n-1).ReadBack)
}

// isMerged reports whether a flush has committed attempt n.
func isMerged(w *workload.Workload, c *record.Client, n int, passed map[record.Token]bool) bool {
	return c.Attempts[n].Outcome == record.Acked && !passed[record.NewToken(c.ID, n)] && rowOf(w, c, n).Kind != workload.Select && !rowOf(w, c, n).InTransaction
}

// SawBefore returns when the client had its last answer before attempt n, or 0 if that was a flush's commit. passed may be nil.
func SawBefore(w *workload.Workload, c *record.Client, n int, passed map[record.Token]bool) time.Duration {
	for i := n - 1; i >= firstOnConnection(c, n); i-- {
		switch a := &c.Attempts[i]; {
		case c.ReadBacks[i] != 0:
			return c.ReadBacks[i]
		case isMerged(w, c, i, passed):
			return 0
		case !a.Code.Refusal():
			return a.Done
		}
	}
	return 0
}

// LastCommit returns when the last merged row was sent that was confirmed before some time, or 0.
func LastCommit(w *workload.Workload, log *record.Log, before time.Duration, passed map[record.Token]bool) (sent time.Duration) {
	if before == 0 {
		return 0
	}
	for _, c := range log.Clients {
		for n, a := range slices.Backward(c.Attempts) {
			if a.Done < before && isMerged(w, &c, n, passed) {
				sent = max(sent, a.Sent)
				break
			}
		}
	}
	return sent
}

func lastIndex[E any](list []E, match func(E) bool) int {
	for i, e := range slices.Backward(list) {
		if match(e) {
			return i
		}
	}
	return -1
}

// describe returns the class of an unexplained failure, and its particulars.
func describe(token record.Token, f failure, events []event) (class, example string) {
	class = fmt.Sprintf("%v with error %v, %s", f.Outcome, f.Code, [...]string{"not last on any link", "sent alone", "sent in a flush"}[f.route])
	example = fmt.Sprintf("%v on node %d from %v to %v", token, f.Node, f.Sent, f.Done)
	if i := lastIndex(events, func(e event) bool { return e.from <= f.Done }); i >= 0 {
		e := events[i]
		class += fmt.Sprintf(", after %q", e.kind.name)
		example += fmt.Sprintf("; the fault was on node %d from %v to %v", e.node, e.from, e.to)
	}
	return class, example
}

// storesNothing reports whether a failure that e explains must have left no row.
func (e event) storesNothing(f failure) bool {
	reach := e.kind.reach
	return reach == drainsNode || e.dismisses(f) && !f.passed || (f.late && reach != killsNode) || (f.rejected() && reach == killsNode)
}
