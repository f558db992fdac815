package merging

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// shapesOf returns the rows of SHOW SHAPES for a table, each by column.
func (s *stage) shapesOf(table string) (shapes []map[string]any) {
	s.t.Helper()
	rows, _ := s.console().Pgx(s.t).Query(s.t.Context(), "SHOW SHAPES", pgx.QueryExecModeSimpleProtocol) // CollectRows has the error
	all, err := pgx.CollectRows(rows, pgx.RowToMap)
	harness.Must(s.t, err)
	for _, shape := range all {
		if strings.TrimPrefix(fmt.Sprint(shape["table"]), "public.") == table {
			shapes = append(shapes, shape)
		}
	}
	return shapes
}

// floodWithForms sends several times as many forms as the node keeps, each of them once.
func (s *stage) floodWithForms() {
	expectCodes(s.t, s.crowd(s.proxied(), 8).send(400, func(n int) harness.Step {
		return harness.Extended(fmt.Sprint("INSERT INTO other VALUES ($1) RETURNING k AS name", n), n)
	}), nil)
}

var fewForms = []string{"--max-insert-forms", "100"}

func TestShapesKeepsABusyTableThroughABurstOfForms(t *testing.T) {
	t.Parallel()
	s := newStage(t, harness.Newest(t), []string{"CREATE TABLE t (k int); CREATE TABLE other (k int)"}, fewForms...)
	c, row := s.crowd(s.proxied(), 16), numbered("INSERT INTO t VALUES ($1)")
	c.warm(row)
	expectCodes(t, c.send(3000, row), nil)
	s.floodWithForms()
	expectCodes(t, c.send(16, row), nil)
	counted := 0
	for _, shape := range s.shapesOf("t") {
		var inserts int
		_, err := fmt.Sscan(fmt.Sprint(shape["inserts"]), &inserts)
		harness.Must(t, err)
		counted += inserts
	}
	if stored := s.count("SELECT count(*) FROM t"); counted < stored-20 || counted > stored {
		t.Errorf("SHOW SHAPES counts %d of %d inserts: %v", counted, stored, s.shapesOf("t"))
	}
}

func TestShapesNamesTheTrueCauseAmongManyForms(t *testing.T) {
	t.Parallel()
	schema := []string{"CREATE TABLE t (k int); CREATE TABLE other (k int); GRANT ALL ON t TO PUBLIC", "CREATE FUNCTION mine(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN $1; END'"}
	s := newStage(t, harness.Newest(t), schema, fewForms...)
	s.floodWithForms()
	// The flood may have used up the time for studies, and then a form's first rows pass through unstudied.
	writers := &crowd{s: s, clients: []*harness.Client{s.dial(s.proxied(), "writer"), s.dial(s.proxied(), "other")}}
	harness.Eventually(t, "the function to be named as the cause", func() bool {
		for i := range writers.clients {
			expectCodes(t, []exchange{writers.exchange(i, numbered("INSERT INTO t VALUES (mine($1))"))}, nil)
		}
		shapes := fmt.Sprint(s.shapesOf("t"))
		if strings.Contains(shapes, "rare") {
			t.Fatalf("want the function named as the cause, got %s", shapes)
		}
		return strings.Contains(shapes, "mine")
	})
}
