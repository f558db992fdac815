package check

import (
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"github.com/pgcarpool/pgcarpool/internal/operate/config"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestSlowUpstreamLeavesTheNextItsTime(t *testing.T) {
	mute, err := net.Listen("tcp", "127.0.0.1:0") // it accepts nothing
	harness.Must(t, err)
	defer mute.Close()
	const settings = "upstream = 'postgres://u@%s/postgres'\nconnect-timeout = '1h'\n[upstreams.next]\nupstream = 'postgres://u@%s/postgres'\ndatabases = ['next']"
	path := filepath.Join(t.TempDir(), "node.toml")
	harness.Must(t, os.WriteFile(path, fmt.Appendf(nil, settings, mute.Addr(), harness.FreeAddr(t)), 0o600))
	var cfg config.Config
	_, err = kong.Must(&cfg, config.Environment()).Parse([]string{"--config", path})
	harness.Must(t, err)
	findings := Run(&cfg, 1, 5*time.Second, slog.New(slog.DiscardHandler))
	if last := findings[len(findings)-1]; !strings.Contains(last.Text, "connection refused") {
		t.Errorf("the second upstream was not dialled: %v", last)
	}
}
