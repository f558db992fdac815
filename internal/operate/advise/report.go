package advise

import (
	"cmp"
	"fmt"
	"strings"
	"unicode"
)

// Limits on what is printed.
const (
	maxListed    = 10 // statements in each part
	maxSQL       = 110
	leastShare   = 0.001 // of the work, for a statement that only passes through
	fewInBlocks  = 0.1   // of a statement's calls
	muchUnjudged = 0.5   // of the work
)

// Report is what Run has found.
type Report struct {
	statements                []*statement         // the costliest first
	seen                      map[string]sightings // by Key
	begins, seenBegins        map[string]float64   // calls and sightings, by database
	owning                    map[[2]string]bool   // some client of that database and role may keep a backend
	clients                   int                  // that were busy
	countsBegins, countsPlans bool
}

// fate is what a node would do with a statement.
type fate uint8

const (
	merged fate = iota
	mergedIfAlone
	keptByTransaction
	mergedRead
	passedWrite
	unjudged
	passedRead
)

var headings = [...]string{
	merged:            "Would merge",
	mergedIfAlone:     "Would merge outside a transaction, but may run in one",
	keptByTransaction: "Would merge in autocommit, but were seen only in transactions",
	mergedRead:        "Reads that would merge",
	passedWrite:       "Writes that would pass through",
	unjudged:          "Not judged",
	passedRead:        "Other statements, which pass through",
}

func (r *Report) fateOf(st *statement) fate {
	judged, inBlock := cmp.Or(st.like, st), r.inBlock(st)
	switch {
	case judged.merges() && inBlock.Most <= fewInBlocks:
		return merged
	case judged.merges() && inBlock == all:
		return keptByTransaction
	case judged.merges():
		return mergedIfAlone
	case st.Rides && inBlock != all:
		return mergedRead
	case !judged.judged && (st.Writes || st.Hidden):
		return unjudged
	case st.Writes:
		return passedWrite
	}
	return passedRead
}

const unseen = `
The range is for a server whose CPU is the limit, and nodes that have warmed up. With CPU to spare, the rate does not rise.
It cannot see:
  - transactions, but for the count of BEGIN and the sessions that were sampled just now;
  - writes that share a Sync or a query with a read, which pass through;
  - values, and settings that clients make; give those by --set;
  - waits for locks and disks, which may limit the rate before the CPU does;
  - whether a statement with parameters is prepared, unless pg_stat_statements.track_planning is on.
`

func (r *Report) String() string {
	if len(r.statements) == 0 {
		return "pg_stat_statements is empty. Let the application run, and ask again.\n"
	}
	var text strings.Builder
	text.WriteString(r.verdict())
	for f, heading := range headings {
		r.list(&text, heading, func(st *statement) bool { return r.fateOf(st) == fate(f) }, func(st *statement, share float64) (notes []string, listed bool) {
			if st.Rides {
				return nil, fate(f) == mergedRead && share >= leastShare
			}
			for _, cause := range st.causes {
				notes = append(notes, "Cause: "+cause.Reason+". "+cause.Hint)
			}
			if st.like != nil {
				notes = append(notes, "Judged by the same statement of "+st.like.Role+".")
			} else if !st.judged {
				notes = append(notes, "Cause: "+cmp.Or(st.unknown, "it is beyond --top"))
			}
			return notes, fate(f) != passedRead && share >= leastShare
		})
	}
	cause := func(st *statement, _ float64) ([]string, bool) { return []string{"Cause: " + st.owner + "."}, true }
	r.list(&text, "Of all these, the ones whose clients may each keep a backend", func(st *statement) bool { return st.owner != "" && !st.byValues }, cause)
	r.list(&text, "The ones that may pin their clients, unless their values, which the statistics hide, settle it", func(st *statement) bool { return st.byValues }, cause)
	return text.String() + unseen
}

func (r *Report) verdict() string {
	low, high := r.Workload().Gain(&Measured, manyClients)
	verdict := "A gain is likely"
	if high <= 1 {
		verdict = "There is no gain"
	} else if low <= 1 {
		verdict = "It may gain or lose, so try it"
	}
	text := fmt.Sprintf("%s: through pgcarpool, this server could do %.1f to %.1f times as much of its present work, for hundreds of busy clients.\n", verdict, low, high)
	if r.clients > 1 && r.clients < manyClients/2 {
		low, high = r.Workload().Gain(&Measured, r.clients)
		text += fmt.Sprintf("For the %d connections that are busy now, it is %.1f to %.1f times.\n", r.clients, low, high)
	}
	if share := r.share(func(st *statement) bool { return r.fateOf(st) == unjudged }); share >= muchUnjudged {
		text += fmt.Sprintf("That says little, since %.0f%% of the work could not be judged. The causes are below.\n", 100*share)
	}
	return text
}

// share returns the part of the work that some statements take.
func (r *Report) share(belongs func(*statement) bool) float64 {
	var total, sum float64
	for _, st := range r.statements {
		if total += st.cost; belongs(st) {
			sum += st.cost
		}
	}
	return sum / total
}

// list writes one part, unless no statement belongs there.
func (r *Report) list(text *strings.Builder, heading string, belongs func(*statement) bool, describe func(st *statement, share float64) (notes []string, listed bool)) {
	var total float64
	var members []*statement
	for _, st := range r.statements {
		if total += st.cost; belongs(st) {
			members = append(members, st)
		}
	}
	if len(members) == 0 {
		return
	}
	fmt.Fprintf(text, "\n%s: %.0f%% of the work\n", heading, 100*r.share(belongs))
	shown := 0
	for _, st := range members {
		share := st.cost / total
		if notes, listed := describe(st, share); listed && shown < maxListed {
			shown++
			fmt.Fprintf(text, "%6.1f%%  %s\n", 100*share, oneLine(fmt.Sprintf("%.0f calls by %s in %s: %.*s", st.Calls, st.Role, st.Database, maxSQL, oneLine(st.SQL))))
			for _, note := range notes {
				fmt.Fprintf(text, "%9s%s\n", "", oneLine(note))
			}
		}
	}
	if shown > 0 && shown < len(members) {
		fmt.Fprintf(text, "%9sand %d more\n", "", len(members)-shown)
	}
}

// oneLine also keeps a client's text from steering the terminal.
func oneLine(text string) string {
	return strings.Join(strings.FieldsFunc(text, func(r rune) bool { return r == ' ' || !unicode.IsPrint(r) }), " ")
}
