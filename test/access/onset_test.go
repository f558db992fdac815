package access

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// The node has mostly not noticed yet, since its health check runs twice a second.
func TestConsoleLoginWorksAsSoonAsTheDatabaseHasStopped(t *testing.T) {
	s := oneSite(t)
	proxy := harness.StartProxy(t, s.URL, append(quickCache(), "--admin-users", "app")...)
	console := inDatabase(s.app, "pgcarpool").Via(proxy.Addr)
	for range 5 {
		expectLogin(t, "before", console, "ok")
		outwaitCache()
		harness.Must(t, s.Shutdown())
		expectLogin(t, "just after the stop", console, "ok")
		expectLogin(t, "a wrong password", console.As("app", "second"), "57P03")
		harness.Must(t, s.Restart(t.Context()))
		proxy.AwaitReady(t)
	}
}

// libpq tries its next host only after a refusal that comes before AuthenticationOk.
func TestLoginDuringAnOutageGoesOnToTheNextHost(t *testing.T) {
	s := oneSite(t)
	link, upstream := startRelay(t, s)
	cutOff := harness.StartProxy(t, upstream, "--login-cache", "1h")
	expectLogin(t, "before", s.app.Via(cutOff.Addr), "ok")
	link.Close()
	awaitUnready(t, cutOff)
	both := s.app.Via(cutOff.Addr + "," + s.Addr)
	for _, target := range []harness.Target{both, both.With("options", "-cwork_mem=5MB")} {
		out, err := exec.CommandContext(t.Context(), s.Install.Path("psql"), "-XAtc", "SELECT count(*) FROM t", target.URL()).CombinedOutput()
		expect(t, fmt.Sprint("psql, with the error ", err), string(out), "0\n")
	}
}

// The logins take every place for look-ups, so the health check gets none.
func TestNodeIsUnreadyOnceItsSilentPrimaryHasFailedALogin(t *testing.T) {
	const logins = 6
	t.Parallel()
	s := newSite(t, localpg.Options{})
	for n := range logins {
		s.exec(t, fmt.Sprintf("CREATE ROLE app%d LOGIN", n))
	}
	link, upstream := startRelay(t, s)
	proxy := harness.StartProxy(t, upstream, "--connect-timeout", "3s")
	defer freeze(link)()
	refused := make(chan string, logins)
	for n := range logins {
		go func() { refused <- try(s.app.As(fmt.Sprint("app", n), "").Via(proxy.Addr)) }()
	}
	expect(t, "the first answer", (<-refused)[:5], "57P03")
	expect(t, "ready", proxy.Ready(), false)
}

// Each of pg_dump's connections sets a setting by a name that it reads from the catalog, which pins it.
func TestParallelDumpWorksWithDefaultSettings(t *testing.T) {
	s := oneSite(t, "DO $$BEGIN FOR n IN 1..24 LOOP EXECUTE format('CREATE TABLE t%s ()', n); END LOOP; END$$") // work for each job
	proxy := harness.StartProxy(t, s.URL)
	out, err := exec.CommandContext(t.Context(), s.Install.Path("pg_dump"), "--jobs", "12", "--format", "directory",
		"--file", filepath.Join(t.TempDir(), "dump"), s.admin.Via(proxy.Addr).URL()).CombinedOutput()
	if err != nil {
		t.Errorf("%v:\n%s", err, out)
	}
}
