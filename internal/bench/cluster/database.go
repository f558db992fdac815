package cluster

import (
	"context"
	"fmt"
	"maps"

	"pgcarpool/internal/localpg"
)

// StartDatabase starts PostgreSQL on the given processors, set up as for a
// write-heavy primary of that size, with durability on. Settings in options win.
func StartDatabase(ctx context.Context, cpus CPUs, options localpg.Options) (*localpg.Server, error) {
	cores := min(databaseCores, cpus.Cores())
	settings := map[string]string{
		"fsync":              "on",
		"synchronous_commit": "on",
		"full_page_writes":   "on",
		"max_connections":    "300",
		"shared_buffers":     fmt.Sprint(64*cores*cores, "MB"), // 4 GB for 8 cores, 256 MB for 2
		"wal_buffers":        "64MB",
		"max_wal_size":       fmt.Sprint(cores, "GB"),
		"min_wal_size":       fmt.Sprint(cores, "GB"), // so that segments are recycled, as in a server that has run for long
		"checkpoint_timeout": "1min",                  // so that a run of over a minute crosses a checkpoint at any rate
	}
	maps.Copy(settings, options.Settings)
	options.Settings, options.CPUs = settings, cpus.String()
	return localpg.Start(ctx, options)
}
