package backend

import (
	"os"
	"path/filepath"

	"github.com/pgcarpool/pgcarpool/internal/upstream/conninfo"
)

// StateFolder returns where a node keeps its unnamed files.
func StateFolder() string {
	base := os.Getenv("XDG_STATE_HOME")
	if base == "" {
		base = conninfo.InHome(".local/state")
	}
	return filepath.Join(base, "pgcarpool")
}
