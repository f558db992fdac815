package scenario

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/audit"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/probe"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
)

// Measurement is the result of one audited load.
type Measurement struct {
	Target        string
	Offered       float64 // statements a second; zero in a closed loop
	Usage         *probe.Usage
	DatabaseCores int

	Clients  int
	Summary  *record.Summary
	Rarest   *record.Summary // the last tenth of the tables; nil with one table
	Timeline []*record.Summary
	Audit    *audit.Report
	// Apart has the attempts that no flush answers: those with an error, and selects and transactions.
	Apart struct{ Bad, Other *record.Summary }

	cutShort bool // its p99 was already past the limit
}

func hasOutsizeRows(w *workload.Workload) bool {
	const ordinaryPayload = 64 << 10
	return w.Large < 0.5 && w.LargePayload > ordinaryPayload
}

// delaysRows reports whether a workload has rows that are left out of the latency.
func delaysRows(w *workload.Workload) bool { return w.Held > 0 || hasOutsizeRows(w) }

// Assess fills in the measurement from the clients' records. Latency leaves out
// the rows that the scenario itself delayed: stalled ones, held ones, and large
// ones, unless they are the majority or within 64 KB.
func (m *Measurement) Assess(ctx context.Context, url string, w *workload.Workload, logs []*record.Log, t Timing, stalled func(record.Token) bool) (err error) {
	var exclude record.Filter
	if delaysRows(w) || stalled != nil {
		exclude = func(token record.Token, a *record.Attempt) bool {
			row := w.Row(token, a.Due)
			return row.Kind == workload.Held || (row.Large && hasOutsizeRows(w)) || (stalled != nil && stalled(token))
		}
	}
	end := t.WarmUp + t.Duration
	m.Clients, m.Summary = w.Clients, record.SummarizeAll(logs, t.WarmUp, end, exclude, nil)
	if w.Tables > 1 {
		m.Rarest = record.SummarizeAll(logs, t.WarmUp, end, exclude, func(token record.Token, a *record.Attempt) bool {
			return int(w.Sent(token, a).Table) >= w.Tables*9/10
		})
	}
	var beside sync.WaitGroup
	defer beside.Wait()
	beside.Go(func() { m.Timeline = t.Intervals(logs, exclude) })
	beside.Go(func() {
		m.Apart.Bad = record.SummarizeAll(logs, t.WarmUp, end, exclude, func(_ record.Token, a *record.Attempt) bool { return a.Outcome == record.Failed })
		m.Apart.Other = record.SummarizeAll(logs, t.WarmUp, end, exclude, OtherWork(w))
	})
	m.Audit, err = audit.Check(ctx, url, w, logs...)
	return err
}

// OtherWork picks a workload's selects and transactions.
func OtherWork(w *workload.Workload) record.Filter {
	return func(token record.Token, a *record.Attempt) bool {
		row := w.Row(token, a.Due)
		return row.Kind == workload.Select || row.InTransaction
	}
}

// Intervals summarizes each interval of the measured time, if the timing has any.
func (t Timing) Intervals(logs []*record.Log, exclude record.Filter) []*record.Summary {
	if t.Every <= 0 {
		return nil
	}
	summaries := make([]*record.Summary, (t.Duration+t.Every-1)/t.Every)
	var group sync.WaitGroup // each is a pass over all attempts
	for i := range summaries {
		from := t.WarmUp + time.Duration(i)*t.Every
		group.Go(func() {
			summaries[i] = record.SummarizeAll(logs, from, min(from+t.Every, t.WarmUp+t.Duration), exclude, nil)
		})
	}
	group.Wait()
	return summaries
}

// Within reports whether the load was served in full, with a p99 of at most limit.
func (m *Measurement) Within(limit time.Duration) bool {
	return !m.cutShort && m.Summary.Latency(99) <= limit && m.Summary.Refused+m.Summary.Uncertain == 0
}

// PerRow returns microseconds for each successful statement.
func (m *Measurement) PerRow(cpu time.Duration) float64 {
	return float64(cpu.Microseconds()) / float64(max(m.Summary.Succeeded, 1))
}

// databaseBusy returns the percentage of its cores that the database used.
func (m *Measurement) databaseBusy() float64 {
	return 100 * m.Usage.DatabaseCPU.Seconds() / m.Usage.Window.Seconds() / float64(m.DatabaseCores)
}

// Figures returns the main figures in few characters.
func (m *Measurement) Figures() string {
	s, u := m.Summary, m.Usage
	parts := []string{fmt.Sprintf("%s/s ms=%s", Thousands(s.Rate()), latencies(s))}
	add := func(when bool, format string, args ...any) {
		if when {
			parts = append(parts, fmt.Sprintf(format, args...))
		}
	}
	if m.Rarest != nil {
		parts = append(parts, "rare="+Milliseconds(m.Rarest.Latency(99)))
	}
	add(u.DatabaseCPU > 0, "db=%.0fus,%.0f%%", m.PerRow(u.DatabaseCPU), m.databaseBusy())
	add(u.Proxies.CPU > 0, "px=%.0fus", m.PerRow(u.Proxies.CPU))
	add(u.Proxies.Inserts > 0, "batch=%.0f,%.0f%%", u.Proxies.Batch(), 100*u.Proxies.Merged/u.Proxies.Inserts)
	add(u.Silent > 0, "silent=%d", u.Silent)
	add(u.Missed > 0, "unsampled=%d", u.Missed)
	add(u.Checkpointing > 0, "ckpt")
	add(u.Stolen > u.Window/4, "stolen=%.1f", u.Stolen.Seconds()/u.Window.Seconds())
	add(m.cutShort, "stopped=%v", u.Window.Round(100*time.Millisecond))
	add(m.Audit.Refused > 0, "refused=%d", m.Audit.Refused)
	add(m.Audit.Uncertain > 0, "uncertain=%d", m.Audit.Uncertain)
	return strings.Join(parts, " ")
}

// Costs returns the figures that explain a result: waits, allocations and rollbacks.
func (m *Measurement) Costs() string {
	u := m.Usage
	text := fmt.Sprintf("waits=%s backends=%d load=%.0fus", u.TopWaits(4), u.Backends, m.PerRow(u.OwnCPU))
	if m.Offered > 0 {
		text += " late=" + Milliseconds(m.Summary.Lateness(99))
	}
	if a := m.Apart; a.Bad != nil {
		text += fmt.Sprintf(" bad=%s other=%s", latencies(a.Bad), latencies(a.Other))
	}
	if p := u.Proxies; p.Inserts > 0 {
		text += fmt.Sprintf(" allocs=%.1f aborted=%.1f%%", p.Allocations/p.Inserts, 100*(p.Flushes-p.Committed)/max(p.Flushes, 1))
	}
	return text
}

// String returns every figure, on a few lines.
func (m *Measurement) String() string {
	pace := "closed loop"
	if m.Offered > 0 {
		pace = Thousands(m.Offered) + "/s offered"
	}
	var text strings.Builder
	fmt.Fprintf(&text, "%s, %d clients, %s: %s\n  %s\n  audit %v\n  times %s\n", m.Target, m.Clients, pace, m.Figures(), m.Costs(), m.Audit, m.Audit.Times.Verdict())
	var passed time.Duration
	for i, s := range m.Timeline {
		passed += s.Window
		u := &m.Usage.Intervals[i]
		part := Measurement{Usage: u, DatabaseCores: m.DatabaseCores, Summary: s, Audit: &audit.Report{Refused: s.Refused, Uncertain: s.Uncertain}}
		fmt.Fprintf(&text, "  to %v: %s wal=%.0fMB aborts=%.0f waits=%s backends=%d late=%s memory=%.0fMB\n", passed, part.Figures(),
			float64(u.WAL)/1e6, u.Proxies.Flushes-u.Proxies.Committed, u.TopWaits(3), u.Backends, Milliseconds(s.Lateness(99)), m.Usage.Memory[i]/1e6)
	}
	return text.String()
}

func latencies(s *record.Summary) string {
	return Milliseconds(s.Latency(50)) + "/" + Milliseconds(s.Latency(99)) + "/" + Milliseconds(s.Latency(99.9))
}

// Milliseconds prints a duration to two or three figures.
func Milliseconds(d time.Duration) string {
	ms := d.Seconds() * 1000
	switch {
	case ms < 1:
		return fmt.Sprintf("%.2f", ms)
	case ms < 100:
		return fmt.Sprintf("%.1f", ms)
	}
	return fmt.Sprintf("%.0f", ms)
}

// Thousands prints a rate to about three figures.
func Thousands(rate float64) string {
	switch {
	case rate < 10_000:
		return fmt.Sprintf("%.0f", rate)
	case rate < 100_000:
		return fmt.Sprintf("%.1fk", rate/1000)
	}
	return fmt.Sprintf("%.0fk", rate/1000)
}

// Ratio prints a ratio, or a dash if the whole is zero.
func Ratio(format string, part, whole float64) string {
	if whole == 0 {
		return "-"
	}
	return fmt.Sprintf(format, part/whole)
}
