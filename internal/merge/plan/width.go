package plan

import (
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/value"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// A flush's results are held in memory until it has committed. The size of a batch bounds those that
// a client has sent itself. Any other fails its statement if it is too wide, and the row passes through.
const maxReturned = 64 << 10

// CodeTooWide is the SQLSTATE of that failure.
const CodeTooWide = "42704"

// bounded returns an item of RETURNING that fails if its value is too wide. e is what the client wrote.
func (b *builder) bounded(item string, e sqltext.Expr, f wire.Field) string {
	sent := slices.ContainsFunc(b.row, func(c *column) bool {
		return item == sqltext.QuoteIdent(c.Name) && (c.direct || c.sql == "NULL") && b.plan.Conflict != DoUpdate && b.assigner(Events(b.Insert), c.Name) == nil
	})
	// The item is computed twice, which would repeat its notices. A tsvector has a limit of its own.
	warns := slices.ContainsFunc(funcNames(e), warnsOfLongWords)
	if f.Size > 0 || sent || warns {
		return item
	}
	measured := "pg_catalog.concat(" + item + ")"
	if value.IsString(f.Type) || f.Type == pgtype.ByteaOID {
		measured = item
	}
	return fmt.Sprintf("CASE WHEN %s THEN %s END", failsIfWide(fmt.Sprintf("pg_catalog.octet_length(%s) OPERATOR(pg_catalog.>) %d", measured, maxReturned)), item)
}

// failsIfWide returns a condition that is true, or fails with CodeTooWide.
func failsIfWide(wide string) string {
	return "pg_catalog.current_setting(CASE WHEN " + wide + " THEN 'pgcarpool: this result is too wide for a batch, so its row will run alone' END) IS NULL"
}
