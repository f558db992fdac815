package operation

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func (s site) hangUp(t *testing.T, logged string) {
	t.Helper()
	before := strings.Count(s.Log(t), logged)
	s.Signal(t, syscall.SIGHUP)
	harness.Eventually(t, "the log to say "+logged, func() bool { return strings.Count(s.Log(t), logged) > before })
}

func TestReloadAppliesAllOrNothing(t *testing.T) {
	t.Parallel()
	config := tempFile(t, "max-clients = 1")
	s := newSite(t, "--config", config)
	first := s.proxied.Dial(t)
	wantRefusal(t, s.proxied, "53300")

	for mention, mistake := range map[string]string{"drain-dely": "drain-dely = '1s'", "hba-file": "hba-file = 'absent'"} {
		writeFile(t, config, "max-clients = 2\n"+mistake)
		s.hangUp(t, "reload failed")
		s.AwaitLog(t, mention)
		wantMentions(t, s.console.Dial(t).Query("RELOAD").String(), mention)
		wantRefusal(t, s.proxied, "53300")
		if s.Metrics(t).Sum("pgcarpool_last_reload_ok") != 0 {
			t.Error("the metric does not show the failure")
		}
	}

	writeFile(t, config, "max-clients = 2\nmax-backends = 30\nlogin-cache = '9s'")
	s.hangUp(t, "msg=reloaded")
	s.proxied.Exec(t, insertEvent)
	first.MustQuery(t, insertEvent)
	wantMentions(t, s.console.Dial(t).Query("RELOAD").String(), "need a restart: login-cache")
	wantMentions(t, strings.Join(s.show(t, "CONFIG", "key", "value"), "\n"), "max-clients|2", "max-backends|30", "login-cache|5s")
	if s.Metrics(t).Sum("pgcarpool_last_reload_ok") != 1 {
		t.Error("the metric still shows a failure")
	}
}

func TestReloadedBackendsKeepTheirDescriptors(t *testing.T) {
	t.Parallel()
	config := tempFile(t, "max-backends = 8")
	s := newSite(t, "--config", config)
	harness.Must(t, unix.Prlimit(s.PID(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 1024, Max: 1024}, nil))
	clientsBeside := func(backends int) float64 {
		writeFile(t, config, fmt.Sprint("max-backends = ", backends))
		s.console.Exec(t, "RELOAD")
		return s.Metrics(t).Sum("pgcarpool_max_clients")
	}
	if few, many := clientsBeside(8), clientsBeside(58); few-many < 50 {
		t.Errorf("the node takes %v clients beside 8 backends, and %v beside 58", few, many)
	}
	writeFile(t, config, "max-backends = 500")
	wantMentions(t, s.console.Dial(t).Query("RELOAD").String(), "open files")
	wantMentions(t, strings.Join(s.show(t, "CONFIG", "key", "value"), "\n"), "max-backends|58")
}

func TestCancelReachesAnotherNode(t *testing.T) {
	t.Parallel()
	for _, protocol := range []string{"3.0", "3.2"} {
		owner := newSite(t, "--node-id=2")
		entrance := harness.StartProxy(t, owner.direct.URL(), "--peers", "2="+owner.Addr)
		client := owner.proxied.With("max_protocol_version", protocol).Dial(t)
		if want := map[string]int{"3.0": 4, "3.2": 32}[protocol]; len(client.Secret) != want {
			t.Errorf("protocol %s: a secret of %d bytes, want %d", protocol, len(client.Secret), want)
		}

		harness.Must(t, client.Send(harness.Query("SELECT pg_sleep(600)")))
		owner.awaitSleep(t)
		harness.Must(t, client.Cancel(entrance.Addr))
		wantCode(t, client.Receive(), "57014")
		client.MustQuery(t, insertEvent)
	}
}
