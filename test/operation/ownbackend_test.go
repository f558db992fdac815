package operation

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// eachLoneServer has a server that no other test's nodes use, with the roles alone and sharer.
func eachLoneServer(t *testing.T, test func(t *testing.T, pg *harness.Postgres)) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install, Settings: map[string]string{"fsync": "off"}})
		pg.Admin().Exec(t, "CREATE ROLE alone LOGIN SUPERUSER", "CREATE ROLE sharer LOGIN SUPERUSER")
		test(t, pg)
	})
}

func hasTrueID(t *testing.T, c *harness.Client) bool {
	t.Helper()
	return c.MustQuery(t, "SELECT pid FROM pg_stat_activity WHERE pid = pg_backend_pid()")[0] == fmt.Sprint(c.PID)
}

func TestOwnBackendIsCappedAndFollowsReloads(t *testing.T) {
	eachLoneServer(t, func(t *testing.T, pg *harness.Postgres) {
		const pins = 4
		config := tempFile(t, "own-backend = 'alone'")
		s := siteOn(t, pg, "--config", config, "--max-backends=10")
		alone, sharer := s.proxied.As("alone", ""), s.proxied.As("sharer", "")
		var clients []*harness.Client
		for range pins {
			c := alone.Dial(t)
			if c.MustQuery(t, "DISCARD ALL"); !hasTrueID(t, c) {
				t.Fatalf("%d is not the ID of its backend", c.PID)
			}
			clients = append(clients, c)
		}
		if s.Merges(t, func() { clients[0].MustQuery(t, insertEvent) }) {
			t.Error("its insert has merged")
		}
		wantMentions(t, strings.Join(s.console.Dial(t).MustQuery(t, "SHOW PINS"), "\n"), "own-backend", fmt.Sprint(clients[0].PID))

		wantRefusal(t, alone, "53300")
		if refused := s.Metrics(t).Sum("pgcarpool_own_backend_logins_total", `outcome="refused"`); refused != 1 {
			t.Errorf("%v refusals are counted", refused)
		}
		earlier := sharer.Dial(t)
		if !s.merges(t) || hasTrueID(t, earlier) {
			t.Error("other roles do not share")
		}

		writeFile(t, config, "own-backend = ['sharer']")
		s.hangUp(t, "msg=reloaded")
		clients[0].Close()
		harness.Eventually(t, "the pin to be free", func() bool { return s.Metrics(t).Sum("pgcarpool_backends_pinned") == pins-1 })
		if hasTrueID(t, alone.Dial(t)) || !hasTrueID(t, sharer.Dial(t)) || !hasTrueID(t, clients[1]) || hasTrueID(t, earlier) {
			t.Error("the reload must apply to new logins, and to those alone")
		}
	})
}

func TestOwnBackendWaitsOutAPauseAndEndsWithItsProcess(t *testing.T) {
	eachLoneServer(t, func(t *testing.T, pg *harness.Postgres) {
		s := siteOn(t, pg, "--own-backend=alone")
		c, console := s.proxied.As("alone", "").Dial(t), s.console.Dial(t)
		console.MustQuery(t, "PAUSE")
		harness.Must(t, c.Send(harness.Query(insertEvent)))
		harness.Eventually(t, "the insert to wait", func() bool { return strings.Contains(strings.Join(console.MustQuery(t, "SHOW PINS"), ""), "waiting") })
		console.MustQuery(t, "RESUME")
		if replies := c.Receive(); replies.Failed() || !hasTrueID(t, c) {
			t.Fatalf("after the pause:\n%v", replies)
		}
		s.proxied.Exec(t, fmt.Sprintf("SELECT pg_terminate_backend(%d)", c.PID))
		wantMentions(t, c.Next(), "57P01")
	})
}

func TestCancelOfAnOwnBackendWorksThroughAnyNode(t *testing.T) {
	eachLoneServer(t, func(t *testing.T, pg *harness.Postgres) {
		var nodes []*harness.Proxy
		for range 3 {
			nodes = append(nodes, harness.StartProxy(t, pg.URL, "--own-backend=alone"))
		}
		for i := range nodes { // the newest first, which the others have yet to count
			client := pg.Admin().As("alone", "").Via(nodes[2-i].Addr).Dial(t)
			for _, entrance := range nodes {
				harness.Must(t, client.Send(harness.Query("SELECT pg_sleep(600)")))
				site{direct: pg.Admin()}.awaitSleep(t)
				harness.Must(t, client.Cancel(entrance.Addr))
				wantCode(t, client.Receive(), "57014")
			}
		}
	})
}

func TestCheckAndExplainKnowOwnBackend(t *testing.T) {
	eachLoneServer(t, func(t *testing.T, pg *harness.Postgres) {
		db := pg.NewDatabase(t, createEvents)
		run := func(command, user string, args ...string) []string {
			return append([]string{command, "--upstream", db.As(user, "").URL(), "--max-backends=24"}, args...)
		}
		const noFsync = 1
		wantRun(t, run("check", "alone", "--own-backend=alone,Sharer"), noFsync, `no role named "Sharer"`, "takes 14 such clients")
		wantRun(t, run("check", "alone", "--own-backend=*"), noFsync, "no write merges")
		wantRun(t, run("explain", "alone", "--own-backend=other, alone", insertEvent), 2, "Not merged", "own-backend")
		wantRun(t, run("explain", "sharer", "--own-backend=alone", insertEvent), 0, "Merged", "own-backend: alone")
	})
}
