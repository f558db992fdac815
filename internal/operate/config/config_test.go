package config

import (
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/front/auth"
	"github.com/pgcarpool/pgcarpool/internal/merge"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"

	"github.com/alecthomas/kong"
)

const upstream = "upstream = 'postgres://u:hunter2@db/postgres'\n"

func load(t *testing.T, file string, args ...string) (*Config, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "settings.toml")
	if err := os.WriteFile(path, []byte(file), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("PGCARPOOL_CONFIG", path)
	var cfg Config
	_, err := kong.Must(&cfg, Environment()).Parse(args)
	return &cfg, err
}

func mustLoad(t *testing.T, file string, args ...string) *Config {
	t.Helper()
	cfg, err := load(t, file, args...)
	if err != nil {
		t.Fatal(err)
	}
	cfg.File = ""
	return cfg
}

func TestPrecedence(t *testing.T) {
	t.Setenv("PGCARPOOL_MAX_BACKENDS", "20")
	t.Setenv("PGCARPOOL_MAX_CLIENTS", "20")
	cfg := mustLoad(t, upstream+"max-backends = 10\nmax-clients = 10\nnode-id = 10", "--max-backends=30")
	got := []any{cfg.Pool.MaxBackends, cfg.Server.MaxClients, cfg.Cancel.NodeID, cfg.Server.DrainTimeout}
	if want := []any{30, 20, 10, 30 * time.Second}; !slices.Equal(got, want) {
		t.Errorf("flag, variable, file and default: got %v, want %v", got, want)
	}
}

// Tests of other packages run with DefaultConfig, and a node with the tags.
func TestDefaultConfigsAgreeWithTheTags(t *testing.T) {
	cfg := mustLoad(t, upstream)
	got := []any{cfg.Backend, cfg.Pool, cfg.Auth, cfg.Merge}
	want := []any{backend.DefaultConfig(cfg.Backend.URL), pool.DefaultConfig(), auth.DefaultConfig(), merge.DefaultConfig()}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("the tags give %+v, want %+v", got, want)
	}
}

func TestFileReadsAsFlagsDo(t *testing.T) {
	want := mustLoad(t, upstream, `--admin-users=a,b\,c`, "--peers=1=x:1,2=y:2", "--pprof", "--log-level=debug", "--max-clients=5000",
		"--listen=replaced:1", "--listen=[::1]:1,/run:1")
	plain := upstream + `admin-users = ["a", "b,c"]
peers = { 1 = "x:1", 2 = "y:2" }
pprof = true
log-level = "debug"
max-clients = 5000
listen = ["[::1]:1", "/run:1"]
no-merge = []
`
	for name, file := range map[string]string{
		"plain":            plain,
		"saved by Notepad": "\uFEFF" + strings.ReplaceAll(plain, "\n", "\r\n"),
		"indented":         strings.ReplaceAll(plain, "\n", "  # note\n\n\t"),
		"quoted":           strings.NewReplacer("5000", `"5000"`, "true", `"true"`, "debug", "DEBUG").Replace(plain),
		"digit groups":     strings.Replace(plain, "5000", "5_000", 1),
		"peers as a table": strings.Replace(plain, "peers =", "#", 1) + "[peers]\n1 = 'x:1'\n2 = 'y:2'",
	} {
		if got := mustLoad(t, file); !reflect.DeepEqual(got.Settings(), want.Settings()) {
			t.Errorf("%s: got %+v, want %+v", name, got, want)
		}
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	for file, mention := range map[string]string{
		"max-backend = 8":                        `settings.toml: unknown setting "max-backend"; did you mean "max-backends"?`,
		"MAX_BACKENDS = 8":                       `did you mean "max-backends"?`,
		"pool_mode = 'transaction'":              `unknown setting "pool_mode"`,
		"[pgcarpool]\nmax-backends = 8":          "unknown section [pgcarpool]",
		"config = 'other.toml'":                  `unknown setting "config"`,
		"max-backends = 'many'":                  "settings.toml: max-backends: ",
		"max-backends = 8.5":                     "settings.toml: max-backends: ",
		"max-backends = 3":                       "max-backends: ",
		"max-backends = 8\nmax-backends = 9":     "line 3",
		"drain-timeout = 30":                     "missing unit",
		"drain-timeout = 30s":                    "durations in quotes",
		"listen = 6432":                          "listen: address 6432: missing port",
		"listen = []":                            "listen: give at least one",
		"listen = ['a:1', '/run/.s.PGSQL.6432']": "a directory and a port",
		"proxy-protocol-from = 'balancer'":       "not an address or a network",
		"tls-cert = ['a', 'b']":                  "tls-cert: takes one value",
		"no-merge = true":                        "no-merge: is no switch",
		"admin-users = [false]":                  "admin-users: is no switch",
		"hba-file = true":                        "hba-file: is no switch",
		"log-level = 'loud'":                     "log-level: ",
		"log-format = 'xml'":                     "log-format",
		"pprof = 'maybe'":                        "pprof: ",
		"peers = ['a:1']":                        "peers: ",
		"admin-users = 'a, b'":                   `admin-users: " b"`,
	} {
		if _, err := load(t, upstream+file); err == nil || !strings.Contains(err.Error(), mention) {
			t.Errorf("%q: got error %v, want one with %q", file, err, mention)
		}
	}
}

func TestErrorsHideThePassword(t *testing.T) {
	for _, file := range []string{
		"upstream = postgres://u:hunter2@db/postgres",
		`upstream = "postgres://u:hunter2@db/postgres`,
		`upstream = "postgres://u:hunter2\q@db/postgres"`,
		`upstream = "postgres://u:hunter2\u@db/postgres"`,
		`upstream = "postgres://u:hunter2\x@db/postgres"`,
		"upstram = 'postgres://u:hunter2@db/postgres'",
	} {
		if _, err := load(t, file); err == nil || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s: got error %v", file, err)
		}
	}
	for _, setting := range mustLoad(t, upstream).Settings() {
		if strings.Contains(setting.Value, "hunter2") {
			t.Errorf("%s shows the password", setting.Name)
		}
	}
}

func TestUnknownVariables(t *testing.T) {
	t.Setenv("PGCARPOOL_PORT", "tcp://10.0.0.1:6432")
	t.Setenv("PGCARPOOL_SERVICE_HOST", "10.0.0.1")
	mustLoad(t, upstream)

	t.Setenv("PGCARPOOL_MAXBACKENDS", "8")
	if _, err := load(t, upstream); err == nil || !strings.Contains(err.Error(), "did you mean PGCARPOOL_MAX_BACKENDS?") {
		t.Errorf("got error %v", err)
	}
}

func TestUpdatedTakesOnlyWhatReloads(t *testing.T) {
	running := mustLoad(t, upstream)
	updated, needRestart := running.Updated(mustLoad(t, upstream+"log-level = 'warn'\nlogin-cache = '9s'"))
	if updated.Log.Level != slog.LevelWarn || updated.Pool != running.Pool || running.Log.Level != slog.LevelInfo {
		t.Errorf("updated %+v from %+v", updated, running)
	}
	if !slices.Equal(needRestart, []string{"login-cache"}) {
		t.Errorf("need a restart: %v", needRestart)
	}
}

func TestSampleFileLoads(t *testing.T) {
	sample, err := os.ReadFile("../../../packaging/pgcarpool.toml")
	if err != nil {
		t.Fatal(err)
	}
	mustLoad(t, string(sample))
	if all := mustLoad(t, regexp.MustCompile(`(?m)^#([\w[])`).ReplaceAllString(string(sample), "$1")); len(all.Cancel.Peers) != 2 {
		t.Errorf("with the examples turned on, the peers are %v", all.Cancel.Peers)
	}
}
