package scenario

import (
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/audit"
)

// Result is a scenario's outcome. Parts that were not asked for are zero.
type Result struct {
	Ceilings
	Proxies []*Measurement // saturated, at the fixed rate, and the end of the search
	Others  []*Measurement // with merging off, through PgBouncer, and of the plain form
	Crowd   string
	Audit   *audit.Report // of all runs together

	setting string
	limit   time.Duration // the p99 that a search had to meet
}

// Main returns the last measurement of the proxies, or nil.
func (r *Result) Main() *Measurement {
	if len(r.Proxies) == 0 {
		return nil
	}
	return r.Proxies[len(r.Proxies)-1]
}

func (r *Result) searchFailed() bool { return r.limit > 0 && !r.Main().Within(r.limit) }

// String returns the result on one line.
func (r *Result) String() string {
	var parts []string
	add := func(format string, args ...any) { parts = append(parts, fmt.Sprintf(format, args...)) }
	main := r.Main()
	against := func(name string, rate float64) {
		if add("%s=%s", name, Thousands(rate)); main != nil {
			parts[len(parts)-1] += fmt.Sprintf(",%.2fx", main.Summary.Rate()/rate)
		}
	}
	if main != nil {
		if r.searchFailed() {
			add("NO RATE MET THE LIMIT, last tried")
		}
		if add("%s", main.Figures()); len(r.Proxies) > 1 {
			add("saturated=%s", Thousands(r.Proxies[0].Summary.Rate()))
		}
	}
	for _, m := range r.Others {
		against(m.Target, m.Summary.Rate())
	}
	if r.Direct != nil {
		against("direct", r.Direct.Summary.Rate())
	}
	if r.Bulk.Rate > 0 {
		against("bulk", r.Bulk.Rate)
	}
	if r.Crowd != "" {
		add("%s", r.Crowd)
	}
	add("%s", r.Audit.Verdict())
	return strings.Join(parts, " ")
}

// Ratios returns the proxies' rate, its p99, and its ratio to each other rate, in few characters.
func (r *Result) Ratios() string {
	main := r.Main()
	rate := main.Summary.Rate()
	parts := []string{Thousands(rate), "p99=" + Milliseconds(main.Summary.Latency(99))}
	for _, m := range append(slices.Clip(r.Others), r.Direct) {
		if m != nil {
			parts = append(parts, m.Target+"="+Ratio("%.2f", rate, m.Summary.Rate()))
		}
	}
	return strings.Join(append(parts, r.Audit.Verdict()), " ")
}

// Table returns the result with a line for each measurement.
func (r *Result) Table() string {
	var text strings.Builder
	fmt.Fprintln(&text, r.setting)
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\trows/s\tx direct\tof bulk\tp50 ms\tp99 ms\tdb us\tdb busy\tpx us\tWAL B\tflush\tmerged\taborted\tIDs")
	if r.Direct != nil {
		r.line(table, fmt.Sprintf("direct(%d)", r.Direct.Clients), r.Direct)
	}
	if r.Bulk.Rate > 0 {
		fmt.Fprintf(table, "bulk(%d)\t%.0f\t%.2f%s\n", r.Bulk.Writers, r.Bulk.Rate, r.Bulk.Rate/r.Direct.Summary.Rate(), strings.Repeat("\t", 11))
	}
	for _, m := range r.Others {
		r.line(table, m.Target, m)
	}
	for _, m := range r.Proxies {
		name := "saturated"
		switch {
		case m == r.Main() && r.searchFailed():
			name = "search-FAILED"
		case m == r.Main() && r.limit > 0:
			name = "search"
		case m.Offered > 0:
			name = "fixed"
		}
		r.line(table, name, m)
	}
	_ = table.Flush() // a strings.Builder takes all
	if r.Crowd != "" {
		fmt.Fprintln(&text, r.Crowd)
	}
	a := r.Audit
	fmt.Fprintf(&text, "audit %s: %d attempts, %d rejected, %d refused, %d uncertain\ntimes %s\n",
		a.Verdict(), a.Attempts, a.Rejected, a.Refused, a.Uncertain, a.Times.Verdict())
	return text.String()
}

func (r *Result) line(table *tabwriter.Writer, name string, m *Measurement) {
	var direct float64
	if r.Direct != nil {
		direct = r.Direct.Summary.Rate()
	}
	s, u, p := m.Summary, m.Usage, m.Usage.Proxies
	rows := float64(s.Succeeded)
	fmt.Fprintln(table, strings.Join([]string{
		name, fmt.Sprintf("%.0f", s.Rate()), Ratio("%.2f", s.Rate(), direct), Ratio("%.0f%%", 100*s.Rate(), r.Bulk.Rate),
		Milliseconds(s.Latency(50)), Milliseconds(s.Latency(99)),
		fmt.Sprintf("%.1f", m.PerRow(u.DatabaseCPU)), fmt.Sprintf("%.0f%%", m.databaseBusy()), fmt.Sprintf("%.1f", m.PerRow(p.CPU)),
		Ratio("%.0f", float64(u.WAL), rows), Ratio("%.0f", p.Merged, p.Committed), Ratio("%.1f%%", 100*p.Merged, p.Inserts),
		Ratio("%.1f%%", 100*(p.Flushes-p.Committed), p.Flushes), Ratio("%.2f", float64(m.Audit.IDs), float64(m.Audit.Serial)),
	}, "\t"))
}
