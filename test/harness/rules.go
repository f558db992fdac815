package harness

import (
	"os"
	"path/filepath"
	"testing"
)

// TrustAll returns the flag for host rules that ask no client for a password, as a node behind a balancer otherwise does.
func TrustAll(t testing.TB) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "rules")
	Must(t, os.WriteFile(path, []byte("host all all all trust"), 0o600))
	return "--hba-file=" + path
}
