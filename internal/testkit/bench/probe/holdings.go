package probe

import (
	"context"
	"fmt"
	"io"
)

// Holdings is what a proxy has taken from its machine.
type Holdings struct {
	HeapMB, ResidentMB      float64
	Goroutines, Descriptors float64
}

func (h Holdings) String() string {
	return fmt.Sprintf("heap %.1f MB, resident %.0f MB, %.0f goroutines, %.0f descriptors", h.HeapMB, h.ResidentMB, h.Goroutines, h.Descriptors)
}

// ReadHoldings has a proxy collect its garbage, and returns what it still holds. The proxy must serve profiles.
func ReadHoldings(ctx context.Context, addr string) (Holdings, error) {
	for range 2 { // what is in a sync.Pool outlives one collection
		if err := get(ctx, "http://"+addr+"/debug/pprof/heap?gc=1", func(io.Reader) error { return nil }); err != nil {
			return Holdings{}, err
		}
	}
	m, err := fetch(ctx, addr)
	return Holdings{
		HeapMB: m.sum("go_memstats_heap_alloc_bytes", "") / 1e6, ResidentMB: m.sum("process_resident_memory_bytes", "") / 1e6,
		Goroutines: m.sum("go_goroutines", ""), Descriptors: m.sum("process_open_fds", ""),
	}, err
}
