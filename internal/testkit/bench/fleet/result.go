package fleet

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/scenario"
)

// Result is a run's measurement, with the latency of its hops if the plan has
// echo addresses, and what the other nodes' clients saw if one node was a victim.
type Result struct {
	*scenario.Measurement
	ClientHop, DatabaseHop *record.Summary
	Bystanders             *Bystanders
	Nodes                  []*record.Summary // of the clients that began on each
	Logins, Replies        Phase
	Tail                   Tail // the slowest 1%
}

// Bystanders are the clients that began on another node than the victim.
type Bystanders struct {
	Clients  int
	Errors   int // refusals and uncertain outcomes, at any time of the run
	Timeline []*record.Summary
}

// beganOn returns the records of the clients whose first node matches.
func beganOn(logs []*record.Log, match func(node int) bool) []*record.Log {
	theirs := make([]*record.Log, len(logs))
	for i, log := range logs {
		part := *log
		part.Clients = slices.DeleteFunc(slices.Clone(log.Clients), func(c record.Client) bool {
			return len(c.Connects) == 0 || !match(int(c.Connects[0].Node))
		})
		theirs[i] = &part
	}
	return theirs
}

func byNode(logs []*record.Log, nodes int, t scenario.Timing) []*record.Summary {
	summaries := make([]*record.Summary, nodes)
	for i := range summaries {
		summaries[i] = record.SummarizeAll(beganOn(logs, func(node int) bool { return node == i }), t.WarmUp, t.WarmUp+t.Duration, nil, nil)
	}
	return summaries
}

func bystanders(logs []*record.Log, victim int, t scenario.Timing) *Bystanders {
	b := &Bystanders{}
	theirs := beganOn(logs, func(node int) bool { return node != victim })
	for _, part := range theirs {
		b.Clients += len(part.Clients)
		for _, c := range part.Clients {
			for _, a := range c.Attempts {
				if a.Outcome == record.Uncertain || a.Code.Refusal() {
					b.Errors++
				}
			}
		}
	}
	b.Timeline = t.Intervals(theirs, nil)
	return b
}

func (b *Bystanders) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "the other nodes' %d clients: %d errors", b.Clients, b.Errors)
	var passed time.Duration
	for _, s := range b.Timeline {
		passed += s.Window
		fmt.Fprintf(&text, "\n    to %v: p50 %s, p99 %s ms", passed, scenario.Milliseconds(s.Latency(50)), scenario.Milliseconds(s.Latency(99)))
	}
	return text.String()
}

func (r *Result) String() string {
	var text strings.Builder
	text.WriteString(r.Measurement.String())
	if len(r.Nodes) > 1 { // one slow machine among them sets the whole load's p99
		text.WriteString("  p50/p99 by node:")
		for _, s := range r.Nodes {
			fmt.Fprintf(&text, " %s/%s", scenario.Milliseconds(s.Latency(50)), scenario.Milliseconds(s.Latency(99)))
		}
		text.WriteString("\n")
	}
	if len(r.Logins) > 0 {
		fmt.Fprintf(&text, "  logins done: %v\n  last replies: %v\n  slowest 1%%: %v\n", r.Logins, r.Replies, r.Tail)
	}
	if r.Bystanders != nil {
		fmt.Fprintf(&text, "  %v\n", r.Bystanders)
	}
	if r.ClientHop == nil {
		return text.String()
	}
	fmt.Fprintf(&text, "  the clients' hop alone carried %s/s\n", scenario.Thousands(r.ClientHop.Rate()))
	for _, percentile := range []float64{50, 99} {
		clients, database := r.ClientHop.Latency(percentile), r.DatabaseHop.Latency(percentile)
		fmt.Fprintf(&text, "  p%.0f of the hops alone: clients %s ms, database %s ms; the load's is %.1f ms above their sum\n", percentile,
			scenario.Milliseconds(clients), scenario.Milliseconds(database), (r.Summary.Latency(percentile)-clients-database).Seconds()*1000)
	}
	return text.String()
}
