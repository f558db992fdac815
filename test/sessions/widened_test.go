package sessions

import (
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Directly the migration would wait for the insert, whose result would be as described.
func TestInsertIsAnsweredAsDescribedAfterANewColumn(t *testing.T) {
	for title, name := range map[string]string{"unnamed": "-", "named": "s"} {
		t.Run(title, func(t *testing.T) {
			eachQuietStage(t, nil, func(t *testing.T, s *stage) {
				parse, run := "P "+name+" INSERT INTO keyless VALUES ($1) RETURNING * | Ds "+name+" | H", "B "+name+" x | Dp | E | S"
				direct, c := s.behind.Dial(t), s.proxied.Dial(t)
				direct.Do(parseMessages(t, parse))
				want := direct.Do(parseMessages(t, run))

				harness.Eventually(t, "the insert to merge", func() bool {
					expectEnding(t, c.Do(parseMessages(t, "P - INSERT INTO keyless VALUES ($1) RETURNING * | B - x | E | S")), "", "I")
					return s.proxy.Metrics(t).Inserts("merged") > 0
				})
				c.Do(parseMessages(t, parse))
				s.behind.Exec(t, "ALTER TABLE keyless ADD n int DEFAULT 7")
				if got := c.Do(parseMessages(t, run)); !slices.Equal(got, want) {
					t.Errorf("got:\n%v\nwant:\n%v", got, want)
				}
				expectEnding(t, c.Do(parseMessages(t, run)), "0A000", "I") // in a later transaction
				if got := s.behind.Value(t, "SELECT string_agg(DISTINCT n::text, ',') FROM keyless"); got != "7" {
					t.Errorf("the new column has %s", got)
				}
			})
		})
	}
}

func TestClientsOwnNewColumnFailsItsInsert(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		for _, target := range []harness.Target{s.behind, s.proxied} {
			c := target.Dial(t)
			c.Do(parseMessages(t, "P s INSERT INTO keyless VALUES ($1) RETURNING * | Ds s | H"))
			replies := c.Do(parseMessages(t, "P - ALTER TABLE keyless ADD n int | B | E | B s x | E | S"))
			expectEnding(t, replies, "0A000", "I")
		}
	})
}
