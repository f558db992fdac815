// Package audit checks a load's record against the tables, for every promise
// that the proxy makes. It trusts nothing but a direct connection to the database.
//
// It reads each stored row once, finds the row's attempt by its token, and
// compares every column with what that attempt sent. It then goes through each
// client's attempts in order, and judges those that share a key together.
package audit

import (
	"fmt"
	"strings"
	"sync"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
)

// Violation is a way in which a promise can be broken.
type Violation int

// The violations.
const (
	Lost        Violation = iota // acknowledged, but not stored
	Duplicated                   // stored or counted more than once
	Phantom                      // stored, though never sent or reported as not stored
	Corrupted                    // stored with other values than were sent
	WrongValue                   // a returned ID, value or count that is not the row's own
	Misdirected                  // an error that the row did not cause, or none where it did
	OutOfOrder                   // took effect before a statement that had already been answered
	Unseen                       // acknowledged, but not visible to its client
	Unrecorded                   // a client whose record is missing, so that nothing is known of its promises
	violations
)

func (v Violation) String() string {
	return [...]string{
		"lost", "duplicated", "phantom", "corrupted", "wrong value", "misdirected error", "out of order", "not read back", "unrecorded",
	}[v]
}

// Report is an audit's result.
type Report struct {
	Attempts        int64
	Stored          int64 // rows in the tables
	Acked           int64
	Rejected        int64 // errors that blame the row
	Refused         int64 // errors that blame the service
	Uncertain       int64
	UncertainStored int64 // uncertain attempts whose rows are there
	ReadBack        int64
	Serial          int64 // stored rows with an ID from a sequence
	IDs             int64 // from the lowest of those to the highest, in each table
	Times           Times

	Violations [violations]int64
	Examples   []string // the first few of each violation

	mu sync.Mutex // guards all fields while the audit runs
}

// Times counts the rows whose time, from DEFAULT now(), they could not have got alone. It has a verdict of its own.
type Times struct {
	Checked     int64
	Early, Late int64 // before the send, or after the reply
	Falling     int64 // not later than the client's previous row
	Shared      int64 // the same as the row before it in the table, which the same transaction stored
}

// Verdict returns "clean", or the count of each fault.
func (t Times) Verdict() string {
	switch {
	case t.Early+t.Late+t.Falling+t.Shared > 0:
		return fmt.Sprintf("FAILED (of %d: %d early, %d late, %d not rising, %d shared)", t.Checked, t.Early, t.Late, t.Falling, t.Shared)
	case t.Checked == 0:
		return "none"
	}
	return "clean"
}

const examplesEach = 3

func (r *Report) violate(v Violation, token record.Token, format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.Violations[v]++; r.Violations[v] <= examplesEach {
		r.Examples = append(r.Examples, fmt.Sprintf("%v: %v: %s", v, token, fmt.Sprintf(format, args...)))
	}
}

func (r *Report) count(a *record.Attempt, stored bool) {
	r.Attempts++
	switch {
	case a.Outcome == record.Acked:
		r.Acked++
	case a.Outcome == record.Failed && a.Code.Refusal():
		r.Refused++
	case a.Outcome == record.Failed:
		r.Rejected++
	case a.Outcome == record.Uncertain:
		r.Uncertain++
		if stored {
			r.UncertainStored++
		}
	}
	if a.Flags&record.Seen != 0 {
		r.ReadBack++
	}
}

// Add adds another report's counts and examples to r.
func (r *Report) Add(other *Report) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Attempts += other.Attempts
	r.Stored += other.Stored
	r.Acked += other.Acked
	r.Rejected += other.Rejected
	r.Refused += other.Refused
	r.Uncertain += other.Uncertain
	r.UncertainStored += other.UncertainStored
	r.ReadBack += other.ReadBack
	r.Serial += other.Serial
	r.IDs += other.IDs
	r.Times.Checked += other.Times.Checked
	r.Times.Early += other.Times.Early
	r.Times.Late += other.Times.Late
	r.Times.Falling += other.Times.Falling
	r.Times.Shared += other.Times.Shared
	for v, n := range other.Violations {
		r.Violations[v] += n
	}
	r.Examples = append(r.Examples, other.Examples...)
}

// Clean reports whether every promise held.
func (r *Report) Clean() bool { return r.Violations == [violations]int64{} }

// Verdict returns "clean", or the count of each violation.
func (r *Report) Verdict() string {
	if r.Clean() {
		return "clean"
	}
	var parts []string
	for v, n := range r.Violations {
		if n > 0 {
			parts = append(parts, fmt.Sprintf("%d %v", n, Violation(v)))
		}
	}
	return "FAILED (" + strings.Join(parts, ", ") + ")"
}

func (r *Report) String() string {
	head := fmt.Sprintf("%s: %d attempts, %d acknowledged, %d rejected, %d refused, %d uncertain (%d of them stored), %d read back; %d rows stored",
		r.Verdict(), r.Attempts, r.Acked, r.Rejected, r.Refused, r.Uncertain, r.UncertainStored, r.ReadBack, r.Stored)
	return strings.Join(append([]string{head}, r.Examples...), "\n  ")
}
