package probe

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"
)

// SaveProfile writes a proxy's CPU profile of the time from now to a file. The proxy must serve profiles.
func SaveProfile(ctx context.Context, addr string, length time.Duration, path string) error {
	return get(ctx, fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%d", addr, max(1, length/time.Second)), func(body io.Reader) error {
		profile, err := io.ReadAll(body)
		if err != nil {
			return err
		}
		return os.WriteFile(path, profile, 0o644)
	})
}
