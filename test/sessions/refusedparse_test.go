package sessions

import (
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// expectFatal requires that a request was told of its session's end, and that nothing has succeeded.
func expectFatal(t *testing.T, replies harness.Transcript, code string) {
	t.Helper()
	told := len(replies) > 1 && strings.Contains(replies[len(replies)-2], `Severity="FATAL"`)
	if !told || !replies.Broken() || replies.Code() != code || replies.Lines("CommandComplete") != nil {
		t.Fatalf("want FATAL %s and the close, got:\n%v", code, replies)
	}
}

// Each client has run something as the unnamed statement, and then has a request refused.
func TestRefusalIsJudgedByTheStatementsThatWouldHaveRun(t *testing.T) {
	eachQuietStage(t, []string{"--backend-wait", "2s"}, func(t *testing.T, s *stage) {
		const (
			commit = "P - COMMIT | B | E | S"
			set    = "P - SET TimeZone = 'Etc/GMT+1' | B | E | S"
			read   = "P - TABLE keyless | B | E"
			tenant = "Q PREPARE tenant(text) AS SELECT set_config('search_path', $1, false)"
			ended  = ""
		)
		cases := []struct{ before, refused, status, bindAfter string }{
			{commit, "P - BEGIN | B | E | " + read + " | S", "E", ""},
			{commit, read + " | P - BEGIN | B | E | S", "E", ""},
			{"P r TABLE keyless | " + commit, "Ds r | P - BEGIN | B | E | S", "E", ""},
			{set, read + " | S", "I", "26000"},
			{"P r TABLE keyless | " + set, "Ds r | " + read + " | S", "I", ""}, // a skipped Parse replaces nothing
			{"P - DELETE FROM keyless | B | E | S", "P - TABLE keyless | S", "I", "26000"},
			{tenant, "Q EXECUTE tenant('extra')", ended, ""},
			{tenant, "P - EXECUTE tenant('extra') | B | E | S", ended, ""},
			{commit, "P r TABLE keyless | Ds r | S", "I", ""},
			{commit, "P r TABLE keyless | B r | E | S", "I", ""},
			{commit, "P _pg3_0 TABLE keyless | B _pg3_0 | E | S", ended, ""}, // which psycopg counts as prepared
			{"P r TABLE keyless | S", read + " | P - DEALLOCATE r | B | E | S", ended, ""},
		}
		clients := make([]*harness.Client, len(cases))
		for i, c := range cases {
			clients[i] = s.proxied.Dial(t)
			harness.Must(t, clients[i].Send(parseMessages(t, c.before)))
			if replies := clients[i].Receive(); replies.Failed() {
				t.Fatalf("%s:\n%v", c.before, replies)
			}
		}
		holders := fillPreparedPool(t, s)
		for i, c := range cases {
			harness.Must(t, clients[i].Send(parseMessages(t, c.refused)))
		}
		for i, c := range cases {
			if replies := clients[i].Receive(); c.status == ended {
				expectFatal(t, replies, "53300")
			} else {
				expectEnding(t, replies, "53300", c.status)
			}
		}
		for _, holder := range holders {
			holder.MustQuery(t, "COMMIT")
		}
		for i, c := range cases {
			if c.status == "I" {
				harness.Must(t, clients[i].Send(parseMessages(t, "B | E | S")))
				expectEnding(t, clients[i].Receive(), c.bindAfter, "I")
			}
		}
	})
}

func TestLostParseLeavesNoUnnamedStatement(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		c := s.proxied.Dial(t)
		expectEnding(t, c.Do(parseMessages(t, "P - DELETE FROM keyless | B | E | S")), "", "I")
		cutReplies(r, "doomed", '1', faultlink.Nothing)
		if replies := c.Do(parseMessages(t, "P - SELECT 'doomed' FROM keyless | S")); replies.Code() == "" {
			t.Fatalf("got:\n%v", replies)
		}
		expectEnding(t, c.Do(parseMessages(t, "B | E | S")), "26000", "I")
	})
}
