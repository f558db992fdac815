package probe

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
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
	var heap float64
	for range 2 { // what is in a sync.Pool outlives one collection
		// The metric of the heap would also have the garbage of this profile, which grows with the process's age.
		err := get(ctx, "http://"+addr+"/debug/pprof/heap?gc=1&debug=1", func(body io.Reader) error {
			profile, err := io.ReadAll(body)
			_, figure, _ := strings.Cut(string(profile), "\n# HeapAlloc = ")
			_, unread := fmt.Sscan(figure, &heap)
			return cmp.Or(err, unread)
		})
		if err != nil {
			return Holdings{}, fmt.Errorf("read the heap's size: %w", err)
		}
	}
	m, err := fetch(ctx, addr)
	return Holdings{
		HeapMB: heap / 1e6, ResidentMB: m.sum("process_resident_memory_bytes", "") / 1e6,
		Goroutines: m.sum("go_goroutines", ""), Descriptors: m.sum("process_open_fds", ""),
	}, err
}
