package fault

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/audit"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
)

// Tally counts the faults of one kind, and the failures that they explain.
type Tally struct {
	Injected int
	HitFlush int // faults that left a row of a flush on the wire uncertain
	Refused  int
	Sent     int // uncertain rows that the relay saw
	Unsent   int // uncertain rows that it did not, since their node or link failed

	Stall time.Duration // the longest that a statement still waited once a fault had been undone
}

// count adds a failure to the tally of a single fault.
func (t *Tally) count(f failure) {
	switch {
	case f.Outcome == record.Failed:
		t.Refused++
	case f.route == unsent:
		t.Unsent++
	case f.route == sentInFlush:
		t.HitFlush = 1
		fallthrough
	default:
		t.Sent++
	}
}

func (t Tally) plus(u Tally) Tally {
	return Tally{t.Injected + u.Injected, t.HitFlush + u.HitFlush, t.Refused + u.Refused, t.Sent + u.Sent, t.Unsent + u.Unsent, max(t.Stall, u.Stall)}
}

// Unexplained is a class of failures that no fault accounts for.
type Unexplained struct {
	Count   int
	Example string
}

// Result is what a round or a campaign found.
type Result struct {
	Audit       *audit.Report
	Kinds       map[string]Tally
	Unexplained map[string]Unexplained // by class
}

func newResult() *Result {
	return &Result{Audit: &audit.Report{}, Kinds: map[string]Tally{}, Unexplained: map[string]Unexplained{}}
}

func (r *Result) tally(kind string, t Tally) { r.Kinds[kind] = r.Kinds[kind].plus(t) }

func (r *Result) noteUnexplained(class, example string) {
	r.Unexplained[class] = Unexplained{r.Unexplained[class].Count + 1, example}
}

func (r *Result) add(other *Result) {
	r.Audit.Add(other.Audit)
	for kind, t := range other.Kinds {
		r.tally(kind, t)
	}
	for class, u := range other.Unexplained {
		r.Unexplained[class] = Unexplained{r.Unexplained[class].Count + u.Count, u.Example}
	}
}

// Total adds up all kinds.
func (r *Result) Total() (total Tally) {
	for _, t := range r.Kinds {
		total = total.plus(t)
	}
	return total
}

// Faults returns how many faults were injected.
func (r *Result) Faults() int { return r.Total().Injected }

// Clean reports whether every promise held.
func (r *Result) Clean() bool { return r.Audit.Clean() && len(r.Unexplained) == 0 }

// Summary returns the result in one line.
func (r *Result) Summary() string {
	unexplained := 0
	for _, u := range r.Unexplained {
		unexplained += u.Count
	}
	return fmt.Sprintf("%d faults (%d hit a flush), %d rows acknowledged, %d uncertain, %d failures unexplained, audit %s",
		r.Faults(), r.Total().HitFlush, r.Audit.Acked, r.Audit.Uncertain, unexplained, r.Audit.Verdict())
}

func (r *Result) String() string {
	var out strings.Builder
	table := tabwriter.NewWriter(&out, 0, 0, 2, ' ', tabwriter.AlignRight)
	row := func(name string, t Tally) {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%d\t%v\t\n", name, t.Injected, t.HitFlush, t.Refused, t.Sent, t.Unsent, t.Stall.Round(time.Millisecond))
	}
	fmt.Fprint(table, "fault\tinjected\thit a flush\trefused\tuncertain, sent\tuncertain, other\tstall after\t\n")
	for _, kind := range slices.Sorted(maps.Keys(r.Kinds)) {
		row(kind, r.Kinds[kind])
	}
	row("all", r.Total())
	_ = table.Flush() // a Builder takes every write
	fmt.Fprint(&out, "audit ", r.Audit)
	for _, class := range slices.Sorted(maps.Keys(r.Unexplained)) {
		u := r.Unexplained[class]
		fmt.Fprintf(&out, "\nUNEXPLAINED: %d %s\n  such as %s", u.Count, class, u.Example)
	}
	return out.String()
}
