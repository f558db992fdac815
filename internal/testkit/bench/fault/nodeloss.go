package fault

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/audit"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/load"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
)

const (
	lossWarmUp = 3 * time.Second
	lossAt     = 8 * time.Second
	// LossEnd is how long the load runs.
	LossEnd    = 20 * time.Second
	lossWindow = 500 * time.Millisecond
	tailLimit  = 25 * time.Millisecond
)

// NodeLoss is what clients saw when one node was killed under a fixed rate.
type NodeLoss struct {
	Audit *audit.Report

	Displaced     int           // clients of the killed node
	Stranded      int           // those of them that never inserted again
	SlowestReturn time.Duration // from the kill until the last of the others had a row acknowledged
	Bystanders    int           // refusals and uncertain outcomes on the other nodes

	Before time.Duration   // p99 before the kill
	After  []time.Duration // p99 of each half second from the kill on, of the other nodes' clients
}

// LoseNode runs the reference load with 1% bad rows. After some seconds it calls
// kill, which must bring about the death of the node at the first address.
func LoseNode(ctx context.Context, config load.Config, clients int, kill func()) (*NodeLoss, error) {
	if len(config.Addrs) < 2 || config.Rate <= 0 {
		return nil, errors.New("losing a node needs two proxies or more, and a fixed rate")
	}
	spec := workload.Defaults()
	spec.Clients, spec.Bad = clients, 0.01
	w, err := workload.New(spec)
	if err != nil {
		return nil, err
	}
	if err := w.Create(ctx, config.URL); err != nil {
		return nil, err
	}
	config.Duration = LossEnd
	run, err := load.Start(ctx, w, config)
	if err != nil {
		return nil, err
	}
	if load.Sleep(ctx, lossAt) == nil {
		kill()
	}
	run.Wait()
	log := run.Stop()

	loss, err := measureLoss(log)
	if err != nil {
		return nil, err
	}
	loss.Audit, err = audit.Check(ctx, config.URL, w, log)
	return loss, err
}

// measureLoss reads from a log what the loss of the first node cost. The kill
// is dated by the first client to notice it.
func measureLoss(log *record.Log) (*NodeLoss, error) {
	const node = 0
	killed := log.End
	for _, c := range log.Clients {
		for _, a := range c.Attempts {
			if a.Node == node && a.Outcome == record.Uncertain {
				killed = min(killed, a.Done)
			}
		}
	}
	if killed <= lossWarmUp || killed > log.End-4*lossWindow {
		return nil, errors.New("the first node did not die in the middle of the run")
	}
	loss := &NodeLoss{Before: record.Summarize(log, lossWarmUp, killed-lossWindow, nil).Latency(99)}
	bystander := func(token record.Token, _ *record.Attempt) bool {
		return log.Clients[token.Client()].Connects[0].Node != node
	}
	for from := killed; from+lossWindow <= log.End; from += lossWindow {
		loss.After = append(loss.After, record.SummarizeAll([]*record.Log{log}, from, from+lossWindow, nil, bystander).Latency(99))
	}
	for _, c := range log.Clients {
		for _, a := range c.Attempts {
			if a.Node != node && (a.Outcome == record.Uncertain || a.Code.Refusal()) {
				loss.Bystanders++
			}
		}
		if c.Connects[0].Node != node {
			continue
		}
		loss.Displaced++
		back := slices.IndexFunc(c.Attempts, func(a record.Attempt) bool { return a.Node != node && a.Outcome == record.Acked })
		if back < 0 {
			loss.Stranded++
		} else {
			loss.SlowestReturn = max(loss.SlowestReturn, c.Attempts[back].Done-killed)
		}
	}
	return loss, nil
}

func (l *NodeLoss) String() string {
	var tails []time.Duration
	for _, p99 := range l.After {
		tails = append(tails, p99.Round(time.Millisecond))
	}
	settled := "never"
	if last := lastIndex(l.After, func(p99 time.Duration) bool { return p99 > tailLimit }); last < len(l.After)-1 {
		settled = fmt.Sprint("from ", time.Duration(last+1)*lossWindow, " after the kill")
	}
	return fmt.Sprintf(`errors on the other nodes: %d
the killed node's %d clients: inserting again within %v, but for %d
p99 before: %v
the others' p99 in each %v after: %v
p99 stays within %v: %s
audit %v`, l.Bystanders, l.Displaced, l.SlowestReturn.Round(time.Millisecond), l.Stranded,
		l.Before.Round(100*time.Microsecond), lossWindow, tails, tailLimit, settled, l.Audit)
}
