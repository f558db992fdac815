package operation

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/BurntSushi/toml"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// released returns the files that hold what the manual of each release added. All of it
// must keep working, so they do not change.
func released(name string) []string {
	return []string{"testdata/0.1.0/" + name, "testdata/0.2.0/" + name}
}

func readReleased(t *testing.T, name string) (text string) {
	for _, path := range released(name) {
		text += readFile(t, path)
	}
	return text
}

// everySetting returns the text of a file of all settings, and each one's value as a flag spells it.
func everySetting(t *testing.T) (file string, values map[string]string) {
	dir := t.TempDir()
	file = readReleased(t, "every.toml")
	cert, key := selfSigned(t)
	for name, content := range map[string]string{"password": "unused", "cert.pem": cert, "key.pem": key, "hba.conf": readFile(t, released("hba.conf")[0])} {
		writeFile(t, filepath.Join(dir, name), content)
		file = strings.Replace(file, `"`+name+`"`, `"`+filepath.Join(dir, name)+`"`, 1)
	}
	var parsed map[string]any
	_, err := toml.Decode(file, &parsed)
	harness.Must(t, err)
	values = map[string]string{}
	for name, value := range parsed {
		var items []string
		switch value := value.(type) {
		case []any:
			for _, item := range value {
				items = append(items, fmt.Sprint(item))
			}
		case map[string]any:
			for _, key := range slices.Sorted(maps.Keys(value)) {
				items = append(items, fmt.Sprint(key, "=", value[key]))
			}
		default:
			items = append(items, fmt.Sprint(value))
		}
		values[name] = strings.Join(items, ",")
	}
	return file, values
}

func selfSigned(t *testing.T) (cert, key string) {
	public, private, err := ed25519.GenerateKey(nil)
	harness.Must(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour)}
	certDER, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	harness.Must(t, err)
	keyDER, err := x509.MarshalPKCS8PrivateKey(private)
	harness.Must(t, err)
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certDER})),
		string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}))
}

func TestReleasedSettingsWorkInEachSpelling(t *testing.T) {
	t.Parallel()
	file, values := everySetting(t)
	var flags, env []string
	for name, value := range values {
		flags = append(flags, "--"+name+"="+value)
		env = append(env, "PGCARPOOL_"+strings.ToUpper(strings.ReplaceAll(name, "-", "_"))+"="+value)
	}
	for name, given := range map[string]struct{ args, env []string }{
		"file": {args: []string{"-c", tempFile(t, file)}}, "flags": {args: flags}, "environment": {env: env},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pg := harness.Newest(t)
			proxy := harness.NewProxy(t, pg.URL, given.args...)
			proxy.Env = given.env
			proxy.Start(t)
			proxy.AwaitReady(t)
			s := siteOf(t, pg, proxy)
			s.proxied.With("sslmode", "require").Exec(t, insertEvent)
			shown := s.show(t, "CONFIG", "key", "value")
			for name, value := range values {
				if !slices.ContainsFunc(shown, func(row string) bool { return strings.EqualFold(row, name+"|"+value) }) {
					t.Errorf("%s is not %s in:\n%s", name, value, strings.Join(shown, "\n"))
				}
			}
		})
	}
}

func TestReleasedSampleFileWorks(t *testing.T) {
	t.Parallel()
	for _, path := range released("sample.toml") {
		t.Run(path, func(t *testing.T) { useSampleFile(t, path) })
	}
}

func useSampleFile(t *testing.T, path string) {
	pg := harness.Newest(t)
	proxy := harness.NewProxy(t, pg.URL)
	proxy.Args = []string{"serve", "--config", tempFile(t, strings.NewReplacer(
		"postgres://pgcarpool@127.0.0.1:5432/postgres", pg.URL, "127.0.0.1:6432", proxy.Addr, "127.0.0.1:9432", proxy.HTTP,
	).Replace(readFile(t, path)))}
	proxy.Start(t)
	proxy.AwaitReady(t)
	s := siteOf(t, pg, proxy)
	s.proxied.Exec(t, insertEvent)

	out, _ := pgcarpool(t, "check", "--nodes=3", "--config", proxy.Args[2])
	wantMentions(t, out, "PostgreSQL "+harness.Installs(t)[0].Version)
	wantRun(t, []string{"explain", "--upstream", s.direct.URL(), "--set", "search_path=public", insertEvent}, 0)
	wantRun(t, []string{"explain", "--upstream", s.direct.URL(), "INSERT INTO audited VALUES ($1)"}, 2)
}

func TestReleasedConsoleCommandsKeepTheirColumns(t *testing.T) {
	t.Parallel()
	console := newSite(t).console.Pgx(t).PgConn()
	for line := range strings.Lines(readReleased(t, "console.txt")) {
		command, columns, _ := strings.Cut(line, ":")
		results := console.Exec(t.Context(), command)
		var got []string
		for results.NextResult() {
			for _, field := range results.ResultReader().FieldDescriptions() {
				got = append(got, field.Name)
			}
			_, _ = results.ResultReader().Close() // results.Close repeats the error
		}
		// New columns go last, for scripts that count them.
		if want, err := strings.Fields(columns), results.Close(); err != nil || !slices.Equal(got[:min(len(got), len(want))], want) {
			t.Errorf("%s: got columns %q and error %v, want %q first", command, got, err, want)
		}
	}
}
