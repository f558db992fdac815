package scenario

import (
	"cmp"
	"maps"
	"time"
)

// server is a kind of primary, and the concurrency at which its ceilings lie.
type server struct {
	cores           int
	settings        map[string]string
	roundTrip       time.Duration
	prefill         int
	direct, writers counts
}

var servers = map[string]server{
	"8-cores": {cores: 8},
	"2-cores": {cores: 2, direct: counts{16, 32, 64}},
	"slow-commit": {
		cores: 8, roundTrip: time.Millisecond, direct: counts{128, 256}, writers: counts{16, 32, 64},
		settings: map[string]string{"commit_delay": "2000", "commit_siblings": "0"},
	},
	"disk": {
		cores: 8, prefill: 6_000_000, direct: counts{64, 128, 256}, writers: counts{32, 64, 96},
		settings: map[string]string{"debug_io_direct": "data", "shared_buffers": "64MB"},
	},
}

// onServer returns the options with their server's values for all that they leave open.
func (o Options) onServer() Options {
	s := servers[o.Server]
	settings := map[string]string{}
	maps.Copy(settings, s.settings)
	maps.Copy(settings, o.Cluster.PGSetting)
	o.Cluster.PGSetting, o.Cluster.Cores = settings, cmp.Or(o.Cluster.Cores, s.cores)
	o.Cluster.RoundTrip, o.Workload.Prefill = cmp.Or(o.Cluster.RoundTrip, s.roundTrip), cmp.Or(o.Workload.Prefill, s.prefill)
	if o.Direct == nil {
		o.Direct = s.direct
	}
	if o.Writers == nil {
		o.Writers = s.writers
	}
	return o
}
