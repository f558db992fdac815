package admin

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	dto "github.com/prometheus/client_model/go"

	"github.com/pgcarpool/pgcarpool/internal/session/status"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

// clientColumns tell who a client is.
func clientColumns(more ...column[status.ClientInfo]) []column[status.ClientInfo] {
	type row = status.ClientInfo
	return append([]column[row]{
		count("pid", func(r row) uint32 { return r.PID }),
		text("database", func(r row) string { return r.Database }),
		text("user", func(r row) string { return r.User }),
		text("address", func(r row) string { return r.Addr }),
		text("application_name", func(r row) string { return r.Application }),
		text("state", func(r row) string { return r.State.String() }),
	}, append(more, pid("backend_pid", func(r row) uint32 { return r.BackendPID }))...)
}

func (u *upstream) showPins(context.Context) table {
	type row = status.ClientInfo
	pinned := slices.DeleteFunc(u.Sessions.Clients(), func(r row) bool { return r.PinReason == "" })
	return tabulate(pinned, clientColumns(
		age("pinned_s", func(r row) time.Time { return r.PinnedSince }),
		text("reason", func(r row) string { return r.PinReason }),
	)...)
}

func (u *upstream) showPools(context.Context) table {
	type row = pool.LoginInfo
	snapshot := u.Backends.Snapshot()
	return tabulate(snapshot.Logins,
		text("database", func(r row) string { return r.Database }),
		text("user", func(r row) string { return r.User }),
		count("clients", func(r row) int { return r.Clients }),
		count("idle", func(r row) int { return r.Idle }),
		count("busy", func(r row) int { return r.Busy }),
		count("pinned", func(r row) int { return r.Pinned }),
		count("waiting", func(r row) int { return r.Waiting }),
		decimal("longest_wait_s", 3, func(r row) float64 { return r.LongestWait.Seconds() }),
		boolean("paused", func(row) bool { return snapshot.Paused }),
		text("refusal", func(r row) string { return r.Refusal }),
	)
}

func (u *upstream) showServers(context.Context) table {
	type row = pool.BackendInfo
	snapshot := u.Backends.Snapshot()
	holders := map[uint32]uint32{}
	for _, client := range u.Sessions.Clients() {
		if client.BackendPID != 0 {
			holders[client.BackendPID] = client.PID
		}
	}
	return tabulate(snapshot.Backends,
		text("primary", func(row) string { return snapshot.Primary }),
		count("pid", func(r row) uint32 { return r.PID }),
		text("database", func(r row) string { return r.Database }),
		text("user", func(r row) string { return r.User }),
		text("class", func(r row) string { return r.Class.String() }),
		text("state", func(r row) string { return r.State }),
		age("state_s", func(r row) time.Time { return r.Since }),
		pid("client_pid", func(r row) uint32 { return holders[r.PID] }),
	)
}

func (c *console) showConfig(context.Context) (table, error) {
	return tabulate(c.admin.node.Settings(),
		text("key", func(s Setting) string { return s.Name }),
		text("value", func(s Setting) string { return s.Value }),
		text("default", func(s Setting) string { return s.Default }),
		boolean("reloads", func(s Setting) bool { return s.Reloads }),
	), nil
}

func (u *upstream) showDisabled(context.Context) table {
	return tabulate(u.Merging.MergingOff(), text("table", func(name string) string { return cmp.Or(name, allTables) }))
}

func (c *console) showVersion(context.Context) (table, error) {
	return tabulate([]string{c.admin.node.Version}, text("version", func(v string) string { return "pgcarpool " + v })), nil
}

func (c *console) showHelp(context.Context) (table, error) {
	return tabulate(commands(), text("command", command.synopsis), text("effect", func(c command) string { return c.help })), nil
}

type stat struct {
	name, labels string
	value        float64
}

// showStats reads the metrics, so that the console and Prometheus cannot disagree.
func (c *console) showStats(context.Context) (table, error) {
	families, err := c.admin.gather()
	var stats []stat
	for _, family := range families {
		if name, ours := strings.CutPrefix(family.GetName(), "pgcarpool_"); ours {
			for _, metric := range family.Metric {
				stats = append(stats, statsOf(name, metric)...)
			}
		}
	}
	return tabulate(stats,
		text("name", func(s stat) string { return s.name }),
		text("labels", func(s stat) string { return s.labels }),
		decimal("value", -1, func(s stat) float64 { return math.Round(s.value*1e6) / 1e6 }),
	), err
}

func statsOf(name string, metric *dto.Metric) []stat {
	var pairs []string
	for _, label := range metric.Label {
		pairs = append(pairs, fmt.Sprintf("%s=%s", label.GetName(), label.GetValue()))
	}
	labels := strings.Join(pairs, " ")
	if metric.Histogram != nil || metric.Summary != nil {
		s := spentIn(metric)
		return []stat{{name + "_count", labels, s.count}, {name + "_mean", labels, s.seconds / max(s.count, 1)}}
	}
	return []stat{{name, labels, cmp.Or(metric.GetCounter().GetValue(), metric.GetGauge().GetValue())}}
}
