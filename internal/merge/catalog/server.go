package catalog

import (
	_ "embed" // for the list of columns
	"fmt"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// knownColumns has a line for each catalog that describes what an insert does: its name, and its columns in any known version.
//
//go:embed columns.txt
var knownColumns string

// unknownColumnsSQL gives the obstacle of a server, such as a fork, whose catalogs have more columns.
var unknownColumnsSQL = func() string {
	var catalogs, columns []string
	for line := range strings.Lines(knownColumns) {
		words := strings.Fields(line)
		catalogs, columns = append(catalogs, "pg_catalog."+words[0]), append(columns, words[1:]...)
	}
	// With <> ALL, the planner would spend 2 ms on estimates for the names.
	list := func(words []string) string { return sqltext.QuoteLiteral("{" + strings.Join(words, ",") + "}") }
	return fmt.Sprintf(`SELECT 'the server has catalog column ' || pg_catalog.min(attname::text) || ', which pgcarpool does not know'
  FROM pg_catalog.pg_attribute WHERE attrelid = ANY (%s::regclass[]::oid[]) AND attnum > 0 AND NOT attisdropped
    AND attname NOT IN (SELECT pg_catalog.unnest(%s::name[]))`,
		list(catalogs), list(columns))
}()

// vetMajor adds an obstacle if t is on a server of a later version, which may give a table behaviour that no query here asks about.
func vetMajor(major int, t *Table) {
	if major > catalog.NewestMajor {
		t.Obstacles = append(t.Obstacles, fmt.Sprintf("the server is PostgreSQL %d, which pgcarpool does not know", major))
	}
}
