package admin

import (
	"cmp"
	"context"
	"slices"
	"time"

	dto "github.com/prometheus/client_model/go"

	"github.com/pgcarpool/pgcarpool/internal/overhead"
	"github.com/pgcarpool/pgcarpool/internal/session/status"
)

// costsSpan is for how long SHOW COSTS watches the metrics.
const costsSpan = time.Second

// work is a row of SHOW COSTS.
type work struct {
	name, about string
	metric      string // a histogram or a summary of seconds
}

func (w work) isOwn() bool { return w.metric == overhead.Metric }

func works() []work {
	all := []work{
		{"passing through", "Clients' requests, with their waits for a backend and the node's round trips for them.", "pgcarpool_request_seconds"},
		{"waiting for a backend", "Requests that found none at once. See SHOW POOLS.", "pgcarpool_backend_wait_seconds"},
		{"flush", "Batches of merged writes, in the database.", "pgcarpool_flush_seconds"},
		{"replay", "Rows that ran alone, as bad or blocked ones do.", "pgcarpool_replay_seconds"},
	}
	for kind := range overhead.Kinds {
		all = append(all, work{kind.String(), kind.About(), overhead.Metric})
	}
	return all
}

// spent is a count of pieces of work, and their time.
type spent struct{ count, seconds float64 }

// spentIn reads a histogram or a summary.
func spentIn(m *dto.Metric) spent {
	h, s := m.GetHistogram(), m.GetSummary()
	return spent{float64(h.GetSampleCount() + s.GetSampleCount()), h.GetSampleSum() + s.GetSampleSum()}
}

// in adds up a work's series for some upstreams. A node with only one has no label for that.
func (w work) in(families []*dto.MetricFamily, upstreams []*upstream) (sum spent) {
	differs := func(label *dto.LabelPair) bool {
		return label.GetName() == "upstream" && len(named(upstreams, label.GetValue())) == 0 || label.GetName() == "kind" && label.GetValue() != w.name
	}
	for _, family := range families {
		for _, m := range family.Metric {
			if family.GetName() == w.metric && !slices.ContainsFunc(m.Label, differs) {
				s := spentIn(m)
				sum = spent{sum.count + s.count, sum.seconds + s.seconds}
			}
		}
	}
	return sum
}

func (c *console) showCosts(ctx context.Context) (table, error) {
	before, failure := c.admin.gather()
	began := time.Now()
	select {
	case <-time.After(costsSpan):
	case <-ctx.Done():
	}
	after, err := c.admin.gather()
	span := time.Since(began).Seconds()

	type row struct {
		work
		total, recent spent
	}
	var rows []row
	for _, w := range works() {
		old, total := w.in(before, c.upstreams), w.in(after, c.upstreams)
		rows = append(rows, row{w, total, spent{max(total.count-old.count, 0), max(total.seconds-old.seconds, 0)}}) // a process may have ended
	}
	slices.SortStableFunc(rows, func(a, b row) int {
		return cmp.Or(cmp.Compare(b.recent.seconds, a.recent.seconds), cmp.Compare(b.total.seconds, a.total.seconds))
	})
	return tabulate(rows,
		text("work", func(r row) string { return r.name }),
		boolean("overhead", row.isOwn),
		decimal("per_second", 0, func(r row) float64 { return r.recent.count / span }),
		decimal("mean_ms", 3, func(r row) float64 { return 1000 * r.recent.seconds / max(r.recent.count, 1) }),
		decimal("at_once", 2, func(r row) float64 { return r.recent.seconds / span }),
		decimal("total", 0, func(r row) float64 { return r.total.count }),
		decimal("total_s", 3, func(r row) float64 { return r.total.seconds }),
		text("about", func(r row) string { return r.about }),
	), cmp.Or(failure, err)
}

func (u *upstream) showSlow(context.Context) table {
	type row = status.SlowRequest
	return tabulate(u.Sessions.Slowest(),
		decimal("ms", 1, func(r row) float64 { return 1000 * r.Took.Seconds() }),
		age("ago_s", func(r row) time.Time { return r.Ended }),
		count("pid", func(r row) uint32 { return r.Client.PID }),
		text("database", func(r row) string { return r.Client.Database }),
		text("user", func(r row) string { return r.Client.User }),
		text("address", func(r row) string { return r.Client.Addr }),
		text("application_name", func(r row) string { return r.Client.Application }),
		text("statement", func(r row) string { return r.Statement }),
		text("comment", func(r row) string { return r.Comments }),
	)
}
