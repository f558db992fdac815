package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/scenario"
)

// Phase has the times at which the load machines finished something, in order.
type Phase []time.Duration

func (p Phase) String() string {
	at := func(percent int) string { return scenario.Milliseconds(p[(len(p)*percent+99)/100-1]) }
	return fmt.Sprintf("half %s, 90%% %s, last %s ms", at(50), at(90), at(100))
}

// phases returns when each machine's clients had logged in, from the first login of all,
// and when they had their last reply, from the end of the load.
func phases(logs []*record.Log) (logins, replies Phase) {
	first := time.Duration(1<<63 - 1)
	for _, log := range logs {
		login, reply := time.Duration(-1<<63), log.End
		for _, c := range log.Clients {
			if len(c.Connects) > 0 {
				first, login = min(first, c.Connects[0].At), max(login, c.Connects[0].At)
			}
			if n := len(c.Attempts); n > 0 {
				reply = max(reply, c.Attempts[n-1].Done)
			}
		}
		logins, replies = append(logins, login), append(replies, reply-log.End)
	}
	for i := range logins {
		logins[i] = max(logins[i], first) - first
	}
	slices.Sort(logins)
	slices.Sort(replies)
	return logins, replies
}

// Tail counts what the slowest attempts have in common. One attempt can be in several counts.
type Tail struct {
	Attempts int
	Failed   int // they got an error
	Other    int // selects and transactions
	Unsent   int // they spent most of their time on the load machine, as behind their client's last
	Node     int // on the node that has most of them
	Machine  int // on the load machine that has most
	Moments  int // due in the twentieth of the time that has most
}

const moment = 100 * time.Millisecond

// tailOf describes the attempts in the measured time that took longer than limit.
func tailOf(logs []*record.Log, t scenario.Timing, limit time.Duration, isOther record.Filter) (tail Tail) {
	nodes, machines, moments := map[int]int{}, map[int]int{}, map[int]int{}
	count := func(n *int, when bool) {
		if when {
			*n++
		}
	}
	for machine, log := range logs {
		for _, c := range log.Clients {
			for n := range c.Attempts {
				a := &c.Attempts[n]
				if a.Due < t.WarmUp || a.Due >= t.WarmUp+t.Duration || a.Done-a.Due <= limit {
					continue
				}
				tail.Attempts++
				count(&tail.Failed, a.Outcome == record.Failed || a.Outcome == record.Uncertain)
				count(&tail.Other, isOther(record.NewToken(c.ID, n), a))
				count(&tail.Unsent, a.Sent-a.Due > a.Done-a.Sent)
				nodes[int(a.Node)]++
				machines[machine]++
				moments[int(a.Due/moment)]++
			}
		}
	}
	tail.Node, tail.Machine, tail.Moments = largest(nodes, 1), largest(machines, 1), largest(moments, max(1, int(t.Duration/moment/20)))
	return tail
}

// largest adds up the n largest counts.
func largest(counts map[int]int, n int) (sum int) {
	sorted := slices.SortedFunc(maps.Values(counts), func(a, b int) int { return cmp.Compare(b, a) })
	for _, count := range sorted[:min(n, len(sorted))] {
		sum += count
	}
	return sum
}

func (t Tail) String() string {
	percent := func(n int) int { return 100 * n / max(t.Attempts, 1) }
	return fmt.Sprintf("%d%% failed, %d%% other work, %d%% mostly unsent; %d%% on one node, %d%% on one load machine, %d%% in a twentieth of the time",
		percent(t.Failed), percent(t.Other), percent(t.Unsent), percent(t.Node), percent(t.Machine), percent(t.Moments))
}
