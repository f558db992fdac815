package merging

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// In a pipeline, psycopg counts a statement as prepared once it has sent it. Other drivers go by the replies, and may use a name again.
func TestCancelledPipelineKeepsTheStatementsThatItsDriverCountsOn(t *testing.T) {
	eachStage(t, twoTables, func(t *testing.T, s *stage) {
		const insert = "INSERT INTO t VALUES (-1)"
		s.crowd(s.proxied(), 1).warm(func(int) harness.Step { return statement{sql: insert + " && " + insert}.with().step })
		for _, prefix := range []string{"_pg3_", "other"} {
			for second, waits := range map[string]func() bool{
				insert:    func() bool { return s.metrics().Parked() == 1 },
				"TABLE u": func() bool { return s.metrics().Sum("pgcarpool_backend_waiters", `class="session"`) == 1 },
			} {
				pipeline := func(parses bool) (step harness.Step) {
					for i, sql := range []string{insert, second} {
						name := fmt.Sprint(prefix, i)
						if parses {
							step = append(step, &pgproto3.Parse{Name: name, Query: sql})
						}
						step = append(step, &pgproto3.Bind{PreparedStatement: name}, &pgproto3.Execute{})
					}
					return append(step, &pgproto3.Sync{})
				}
				s.admin("DELETE FROM t")
				client := s.proxied().Dial(t)
				resume := s.paused()
				harness.Must(t, client.Send(pipeline(true)))
				harness.Eventually(t, "the pipeline to wait", waits)
				harness.Must(t, client.Cancel(s.proxy.Addr))
				expect(t, client, "57014")
				resume()
				s.expectNone("rows of the cancelled pipeline are stored", "t")
				for _, parses := range []bool{prefix == "other", false} {
					harness.Must(t, client.Send(pipeline(parses)))
					expect(t, client, "")
				}
			}
		}
	})
}
