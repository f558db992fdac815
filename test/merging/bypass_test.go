package merging

import (
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestLockedTableThatFillsMessageMemoryHoldsUpNoOther(t *testing.T) {
	eachStage(t, largeSchema, func(t *testing.T, s *stage) {
		const rows, size = 30, 40_000 // a row that has a backend to wait on may need no memory
		expect(t, s.send(s.proxied(), sized("t", -1, size)), "")
		holder := s.direct.Dial(t)
		holder.MustQuery(t, "BEGIN; LOCK t")
		var blocked []*harness.Client
		for k := range rows {
			blocked = append(blocked, s.send(s.proxied(), sized("t", k, size)))
		}
		harness.Eventually(t, "rows to wait for memory", func() bool { return s.metrics().Sum("pgcarpool_message_memory_waiting") >= rows/2 })

		client, value := s.proxied().Dial(t), strings.Repeat("x", size)
		for _, step := range []harness.Step{
			sized("u", 1, size),
			harness.Query("UPDATE u SET v = '" + value + "' WHERE k = 1"),
			{harness.Parse("named", "INSERT INTO u VALUES (2, $1)"), harness.Sync()},
			{harness.Bind("named", value), harness.Execute(0), harness.Sync()},
			harness.Extended("SELECT length($1::text)", value),
		} {
			harness.Must(t, client.Send(step))
			expect(t, client, "")
		}
		holder.MustQuery(t, "COMMIT")
		for _, client := range blocked {
			expect(t, client, "")
		}
	}, "--message-memory-mb", "2", "--max-backends", "12")
}
