package fault

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/probe"
)

// Soak runs a campaign whose rounds share one cluster. Its first node is never killed, drained or
// upgraded, and it is an error if what that node holds between rounds grows.
func Soak(ctx context.Context, c Config, progress io.Writer) (_ *Result, err error) {
	if err := c.check(); err != nil {
		return newResult(), err
	}
	if c.Proxies < 3 {
		return newResult(), errors.New("a soak needs three proxies or more, or all clients end up on the one that is spared")
	}
	c.ProxyFlag = append(slices.Clip(c.ProxyFlag), "--pprof")
	s := &site{config: &c, spared: 1, footing: footing{fenced: true, tracks: true}}
	defer func() { err = errors.Join(err, s.stop()) }()
	var held []probe.Holdings
	result, err := campaign(&c, progress, thirds, func(r round) (*Result, error) {
		result, err := s.play(ctx, r)
		if err != nil {
			return nil, err
		}
		// The node has neither clients nor backends now, so all rounds should leave it the same.
		h, err := probe.ReadHoldings(ctx, s.nodes[0].HTTP)
		held = append(held, h)
		fmt.Fprintln(progress, "       node 0 holds:", h)
		return result, err
	})
	if err != nil || !result.Clean() {
		return result, err
	}
	return result, checkFlat(held)
}

// thirds is the least number of rounds of which a first and a last third can be compared.
const thirds = 3

// checkFlat compares the least readings of the first and the last third: a leak raises even the least.
func checkFlat(held []probe.Holdings) (err error) {
	n := len(held) / thirds
	for _, measure := range []struct {
		name  string
		of    func(probe.Holdings) float64
		slack float64 // for caches that are still filling, and for attempts to reach the database
	}{
		{"heap in MB", func(h probe.Holdings) float64 { return h.HeapMB }, 4},
		{"resident memory in MB", func(h probe.Holdings) float64 { return h.ResidentMB }, 24},
		{"number of goroutines", func(h probe.Holdings) float64 { return h.Goroutines }, 3},
		{"number of descriptors", func(h probe.Holdings) float64 { return h.Descriptors }, 3},
	} {
		first, last := math.Inf(1), math.Inf(1)
		for i := range n {
			first, last = min(first, measure.of(held[i])), min(last, measure.of(held[len(held)-1-i]))
		}
		if last > first+measure.slack {
			err = errors.Join(err, fmt.Errorf("the first node's %s grew from %.0f to %.0f", measure.name, first, last))
		}
	}
	return err
}
