package sessions

import (
	"cmp"
	"testing"

	"pgcarpool/internal/testkit/faultlink"
	"pgcarpool/test/harness"
)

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
			{"Q PREPARE r AS TABLE keyless", "Q EXECUTE r", "I", "26000"},
		}
		clients := make([]*harness.Client, len(cases))
		for i, c := range cases {
			clients[i] = s.proxied.Dial(t)
			harness.Must(t, clients[i].Send(parseMessages(t, c.before)))
			expectEnding(t, clients[i].Receive(), "", "I")
		}
		holders := fillPool(t, s)
		for i, c := range cases {
			harness.Must(t, clients[i].Send(parseMessages(t, c.refused)))
		}
		for i, c := range cases {
			expectEnding(t, clients[i].Receive(), "53300", cmp.Or(c.status, "I"))
		}
		for _, holder := range holders {
			holder.MustQuery(t, "COMMIT")
		}
		for i, c := range cases {
			switch c.status {
			case ended:
				if replies := clients[i].Query("TABLE keyless"); !replies.Broken() {
					t.Errorf("%s did not end the session:\n%v", c.refused, replies)
				}
			case "I":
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

// Some drivers count a statement as prepared once they have sent its Parse, and others prepare it again.
func TestRefusedStatementCanBeUsedOrPreparedAgain(t *testing.T) {
	eachQuietStage(t, []string{"--backend-wait", "2s"}, func(t *testing.T, s *stage) {
		const refused = "P a SELECT 1 / count(*) FROM pg_am WHERE false | B a | E | P b TABLE keyless | B b | E | " +
			"P i INSERT INTO keyless DEFAULT VALUES | P z selec | S"
		type step struct{ messages, code string }
		cases := [][]step{
			{{"B a | E | S", "22012"}, {"B b | E | S", ""}, {"B b | E | B b | E | S", ""}, {"B i | E | S", ""}, {"B i | E | S", ""}},
			{{"B z | E | S", "42601"}, {"B b | E | S", ""}},
			{{"P a TABLE keyless | B a | E | S", ""}, {"B a | E | S", ""}, {"P a TABLE keyless | S", "42P05"}},
			{{"B a | E | S", "22012"}, {"P a TABLE keyless | B a | E | S", ""}},
			{{"P b TABLE missing | S", "42P01"}, {"B b | E | S", "26000"}},
			{{"P - TABLE missing | P b SELECT 2 | S", "42P01"}, {"B b | E | S", "26000"}},
			{{"Q PREPARE a AS SELECT 2", ""}, {"B a | E | S", ""}},
			{{"Q DEALLOCATE b", ""}, {"B b | E | S", "26000"}},
			{{"P - DEALLOCATE b | B | E | S", ""}, {"B b | E | S", "26000"}},
			{{"Q DEALLOCATE ALL", ""}, {"B b | E | S", "26000"}},
			{{"Q TABLE keyless; DEALLOCATE ALL", ""}, {"B b | E | S", "26000"}},
			{{"Q DISCARD ALL", ""}, {"B b | E | S", "26000"}},
		}
		clients := make([]*harness.Client, len(cases))
		for i := range clients {
			clients[i] = s.proxied.Dial(t)
		}
		holders := fillPool(t, s)
		for _, c := range clients {
			harness.Must(t, c.Send(parseMessages(t, refused)))
		}
		for _, c := range clients {
			expectEnding(t, c.Receive(), "53300", "I")
		}
		// psycopg evicts a statement within a call that has stored its row, so that must need no backend.
		expectEnding(t, clients[0].Query("DEALLOCATE z"), "", "I")
		expectEnding(t, clients[2].Do(harness.Extended("DEALLOCATE z")), "", "I")
		for _, holder := range holders {
			holder.MustQuery(t, "COMMIT")
		}
		for i, steps := range cases {
			for _, step := range steps {
				if replies := clients[i].Do(parseMessages(t, step.messages)); replies.Code() != step.code || replies.Broken() {
					t.Errorf("case %d, %s: want %q, got:\n%v", i, step.messages, step.code, replies)
				}
			}
		}
	})
}

func TestRefusedPipelineThatEvictsAStatementEndsNoSession(t *testing.T) {
	eachQuietStage(t, []string{"--backend-wait", "2s"}, func(t *testing.T, s *stage) {
		next := map[string]string{"B a | E | S": "22012", "P a TABLE keyless | B a | E | S": "", "Q DEALLOCATE a": ""}
		clients := map[string]*harness.Client{}
		for messages := range next {
			clients[messages] = s.proxied.Dial(t)
			expectEnding(t, clients[messages].Do(parseMessages(t, "P a SELECT 1 / count(*) FROM pg_am WHERE false | S")), "", "I")
		}
		holders := fillPool(t, s)
		for _, c := range clients {
			harness.Must(t, c.Send(parseMessages(t, "P - TABLE keyless | B | E | P - DEALLOCATE a | B | E | S | S")))
		}
		for _, c := range clients {
			if replies := c.Receive(); replies.Code() != "53300" || replies.Broken() {
				t.Fatalf("got:\n%v", replies)
			}
		}
		for _, holder := range holders {
			holder.MustQuery(t, "COMMIT")
		}
		for messages, code := range next {
			expectEnding(t, clients[messages].Do(parseMessages(t, messages)), code, "I")
		}
	})
}
