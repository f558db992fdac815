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

func TestStarOfACallKeepsItsColumns(t *testing.T) {
	const (
		create = `CREATE TABLE orders AS SELECT 1 AS id, 'tea' AS item; CREATE TYPE pair AS (a int, b int);
			CREATE FUNCTION found(k int) RETURNS SETOF orders STABLE LANGUAGE sql AS 'SELECT * FROM orders WHERE id = k';
			CREATE FUNCTION listed(k int) RETURNS TABLE (a int) LANGUAGE sql AS 'SELECT k'`
		widen = "ALTER TABLE orders ADD note text"
	)
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		for _, play := range []struct{ sql, change, code string }{
			{"SELECT * FROM found($1)", widen, ""},
			{"SELECT DISTINCT o.* FROM public.found($1) AS o WHERE item = 'tea' ORDER BY 2, 1;", widen, ""},
			{"SELECT*FROM json_populate_record(NULL::pair, json_build_object('a', $1::int))", "ALTER TYPE pair ADD ATTRIBUTE c int", ""},
			{"SELECT * FROM orders WHERE id = $1", widen, "0A000"},
			{"SELECT * FROM found($1) WHERE id IN (SELECT id FROM orders)", widen, "0A000"},
			{"SELECT * FROM listed($1), orders", widen, "0A000"},
			{"SELECT * FROM found($1)", widen + "; ALTER FUNCTION found VOLATILE", "0A000"},
			{"SELECT * FROM listed($1)", "DROP FUNCTION listed; CREATE FUNCTION listed(k int) RETURNS TABLE (a int, b int) LANGUAGE sql AS 'SELECT k, k'", "0A000"},
		} {
			c, other := s.proxied.Dial(t), s.proxied.Dial(t)
			other.MustQuery(t, create)
			expectEnding(t, c.Do(parseMessages(t, "P s "+play.sql+" | S")), "", "I")
			uses := []string{"B s 1 | Dp | E | S", "Ds s | S", "Q EXECUTE s (1)", "Q BEGIN | B s 1 | E | B s 1 | E | S | Q ROLLBACK"}
			var before []harness.Transcript
			for _, use := range uses {
				before = append(before, c.Do(parseMessages(t, use)))
			}
			other.MustQuery(t, play.change)
			for i, use := range uses {
				other.MustQuery(t, "SELECT stateless(1)")
				if got := c.Do(parseMessages(t, use)); got.Code() != play.code || play.code == "" && !slices.Equal(got, before[i]) {
					t.Errorf("%s of %s, after %s:\n%v\nbefore:\n%v", use, play.sql, play.change, got, before[i])
				}
			}
			other.MustQuery(t, "DROP FUNCTION found, listed; DROP TABLE orders; DROP TYPE pair")
		}
	})
}
