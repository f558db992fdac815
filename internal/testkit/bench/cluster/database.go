package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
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

// PrepareWAL makes the empty WAL segments that a load of some length needs. A
// server that has run for a while recycles old ones, but a new server stops its
// writers while it zeroes each, which costs a bulk load a third of its rate.
func PrepareWAL(server *localpg.Server, cpus CPUs, length time.Duration) error {
	const (
		perGigabyte   = 64
		perCoreSecond = 1.5 // segments that a bulk load fills
		firstUnused   = 5   // a new server is in segment 3 once a standby has copied it, and may make the next by itself
	)
	cores := min(databaseCores, cpus.Cores())
	segments := cores * min(perGigabyte, int(perCoreSecond*length.Seconds()))
	zeroes := make([]byte, 16<<20)
	var group errgroup.Group
	group.SetLimit(cores)
	for n := firstUnused; n < firstUnused+segments; n++ {
		group.Go(func() error { return makeSegment(server, fmt.Sprintf("pg_wal/00000001%08X%08X", n/256, n%256), zeroes) })
	}
	return group.Wait()
}

func makeSegment(server *localpg.Server, name string, zeroes []byte) error {
	if err := server.WriteFile(name, zeroes); err != nil {
		return err
	}
	file, err := os.Open(filepath.Join(server.DataDir(), name))
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
