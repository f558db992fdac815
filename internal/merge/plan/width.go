package plan

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/value"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// A flush's results are held in memory until it has committed. The size of a batch bounds those that a client has sent itself,
// unless it asks for them many times. The others fail their statement if together they are too wide, and the row passes through.
const (
	maxReturned = 64 << 10
	maxEchoes   = 8
	// unbounded is Binding.Computed where only the flush can count.
	unbounded = 1 << 30
)

var maxReturnedSQL = fmt.Sprint("/* pgcarpool: widest result */ ", maxReturned)

// OwnOfAnyWidth returns Own without that limit, for a flush that counts what it gets. It is empty if Own has none.
func (b *Binding) OwnOfAnyWidth() string {
	if b.Computed == 0 || strings.Count(b.Own, maxReturnedSQL) != 1 { // any other would be the client's own text
		return ""
	}
	return strings.Replace(b.Own, maxReturnedSQL, strconv.Itoa(math.MaxInt32), 1)
}

// MayNotice reports whether a function or an item of RETURNING may send a notice.
func (b *Binding) MayNotice() bool { return b.Computed == unbounded }

// CodeTooWide is the SQLSTATE of that failure.
const CodeTooWide = "42704"

// bounded returns the items of RETURNING, of which one fails if the row is too wide. written has what the client wrote for each.
func (b *builder) bounded(items []string, written []sqltext.Expr) []string {
	var lengths []string
	last, echoes := 0, map[string]int{}
	for i, item := range items {
		f := b.Fields[i]
		echoes[item]++
		if f.Size > 0 || echoes[item] <= maxEchoes && b.isSent(item) {
			continue
		}
		if slices.ContainsFunc(funcNames(written[i]), warnsOfLongWords) { // computing it twice would repeat its notices
			b.binding.Computed = unbounded
			continue
		}
		if !value.IsString(f.Type) && f.Type != pgtype.ByteaOID {
			item = "pg_catalog.concat(" + item + ")"
		}
		last, lengths = i, append(lengths, "COALESCE(pg_catalog.octet_length("+item+"), 0)::pg_catalog.int8")
	}
	if lengths != nil {
		b.binding.Computed = max(b.binding.Computed, maxReturned)
		wide := fmt.Sprintf("pg_catalog.int84gt(%s, %s)", sumOf(lengths), maxReturnedSQL)
		items[last] = fmt.Sprintf("CASE WHEN %s THEN %s END", failsIfWide(wide), items[last])
	}
	return items
}

// isSent reports whether an item is a column that holds what the client has sent.
func (b *builder) isSent(item string) bool {
	return slices.ContainsFunc(b.row, func(c *column) bool {
		return item == sqltext.QuoteIdent(c.Name) && (c.direct || c.sql == "NULL") && b.plan.Conflict != DoUpdate && b.assigner(Events(b.Insert), c.Name) == nil
	})
}

// sumOf adds up by halves, since a chain of a thousand terms is deep for the server's stack.
func sumOf(terms []string) string {
	if len(terms) == 1 {
		return terms[0]
	}
	return "pg_catalog.int8pl(" + sumOf(terms[:len(terms)/2]) + ", " + sumOf(terms[len(terms)/2:]) + ")"
}

// failsIfWide returns a condition that is true, or fails with CodeTooWide.
func failsIfWide(wide string) string {
	return "pg_catalog.current_setting(CASE WHEN " + wide + " THEN 'pgcarpool: this result is too wide for a batch, so its row will run alone' END) IS NULL"
}
