package fault

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pgcarpool/internal/bench/audit"
	"pgcarpool/internal/bench/cluster"
	"pgcarpool/internal/bench/load"
	"pgcarpool/internal/bench/record"
	"pgcarpool/internal/bench/workload"
)

const (
	lossWarmUp = 3 * time.Second
	lossAt     = 8 * time.Second
	lossEnd    = 16 * time.Second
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
	After  []time.Duration // p99 of each half second from the kill on
}

// LoseNode runs the reference load with 1% bad rows, and kills the cluster's first node.
func LoseNode(ctx context.Context, c *cluster.Cluster, clients int, rate float64) (*NodeLoss, error) {
	if len(c.Proxies) < 2 || rate <= 0 {
		return nil, errors.New("losing a node needs two proxies or more, and a fixed rate")
	}
	spec := workload.Defaults()
	spec.Clients, spec.Bad = clients, 0.01
	w, err := workload.New(spec)
	if err != nil {
		return nil, err
	}
	if err := w.Create(ctx, c.URL); err != nil {
		return nil, err
	}
	config := load.Config{URL: c.URL, Rate: rate, Duration: lossEnd}
	for _, proxy := range c.Proxies {
		config.Addrs = append(config.Addrs, proxy.Addr)
	}
	run, err := load.Start(ctx, w, config)
	if err != nil {
		return nil, err
	}
	_ = load.Sleep(ctx, lossAt) // the audit reports an ended context
	killed := time.Since(run.Began())
	c.Proxies[0].Kill()
	run.Wait()
	log := run.Stop()

	loss := measureLoss(log, 0, killed)
	loss.Audit, err = audit.Check(ctx, c.URL, w, log)
	return loss, err
}

// measureLoss reads from a log what the loss of a node at a given time cost.
func measureLoss(log *record.Log, node uint8, killed time.Duration) *NodeLoss {
	loss := &NodeLoss{Before: record.Summarize(log, lossWarmUp, killed, nil).Latency(99)}
	for from := killed; from+lossWindow <= log.End; from += lossWindow {
		loss.After = append(loss.After, record.Summarize(log, from, from+lossWindow, nil).Latency(99))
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
	return loss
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
p99 of each %v after: %v
p99 stays within %v: %s
audit %v`, l.Bystanders, l.Displaced, l.SlowestReturn.Round(time.Millisecond), l.Stranded,
		l.Before.Round(100*time.Microsecond), lossWindow, tails, tailLimit, settled, l.Audit)
}
