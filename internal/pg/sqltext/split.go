package sqltext

import (
	"slices"
	"strconv"
)

// The most that a unit may have.
const (
	MaxRows       = 16 // in one statement
	MaxStatements = 8
)

var (
	errTooManyRows       = &Unsupported{"the statement inserts more than 16 rows", "None is needed: its rows already share a commit."}
	errTooManyStatements = &Unsupported{"the query has more than 8 statements", "None is needed: they already share a commit."}
	errSharedParam       = &Unsupported{"a parameter is unused, or is used both in a row and outside it", "Give each row parameters of its own."}
)

// HasParts reports whether Lift has refused a text only for having several statements or rows.
func HasParts(err error) bool { return err == errSeveral || err == errManyRows } //nolint:errorlint // Lift wraps nothing

// Statements appends those of a Query. Together they have all of its text.
func Statements(dst [][]byte, sql []byte, d Dialect) ([][]byte, error) {
	start := 0
	for c, n := newCursor(sql, d), 1; c.tok.Kind != EOF && c.tok.Kind != Invalid; {
		ends := c.isByte(';')
		if c.next(); !ends || c.isByte(';') || c.tok.Kind == EOF {
			continue
		} else if n++; n > MaxStatements {
			return dst, errTooManyStatements
		}
		dst, start = append(dst, sql[start:c.tok.Start]), c.tok.Start
	}
	return append(dst, sql[start:]), nil
}

// Rows cuts an INSERT into a statement for each row of its VALUES. It leaves the rest of the grammar to Lift and ParseInsert.
type Rows struct {
	Params int // its highest $n

	sql        []byte
	head, tail span
	rows       []span
	uses       []paramUse
	owners     []int // for each parameter, its row from 1. The tail counts as one more
}

type paramUse struct {
	span
	n, owner int
}

// Len returns the number of rows.
func (r *Rows) Len() int { return len(r.rows) }

// Split reads and borrows sql. It finds no rows unless there are several.
func (r *Rows) Split(sql []byte, d Dialect) error {
	*r = Rows{sql: sql, rows: r.rows[:0], uses: r.uses[:0], owners: r.owners[:0]}
	c := newCursor(sql, d)
	if !c.skipToValues() {
		return nil
	}
	r.head = span{0, c.tok.Start}
	start, width := c.tok.Start, 0
	for more := true; more; start = c.prevEnd {
		n := r.skipRow(&c)
		if n == 0 || width != 0 && n != width {
			return errSyntax
		} else if len(r.rows) == MaxRows {
			return errTooManyRows
		}
		width, r.rows = n, append(r.rows, span{start, c.tok.Start})
		more = c.accept(",")
	}
	if len(r.rows) == 1 {
		r.rows = r.rows[:0]
		return nil
	}
	for r.tail = (span{c.tok.Start, len(sql)}); c.tok.Kind != EOF && c.tok.Kind != Invalid; c.next() {
		r.noteParam(&c)
	}
	return r.checkParams()
}

// skipToValues passes an INSERT up to the first row of its VALUES, if it has any.
func (c *cursor) skipToValues() bool {
	if !c.accept("insert", "into") {
		return false
	}
	for c.next(); c.acceptAny(".", "as"); c.next() {
	}
	if c.accept("(") {
		for c.isName() || c.isByte(',') {
			c.next()
		}
		c.accept(")")
	}
	for c.acceptAny("overriding", "system", "user", "value") {
	}
	return c.accept("values")
}

// skipRow passes one, and returns the number of its values, or zero if it is none.
func (r *Rows) skipRow(c *cursor) (values int) {
	if !c.accept("(") {
		return 0
	}
	for depth := 1; depth > 0; c.next() {
		if c.tok.Kind == EOF || c.tok.Kind == Invalid {
			return 0
		} else if depth += c.nesting(); depth == 1 && c.isByte(',') {
			values++
		}
		r.noteParam(c)
	}
	return values + 1
}

func (r *Rows) noteParam(c *cursor) {
	if c.tok.Kind == Param {
		n := c.paramNumber()
		r.Params, r.uses = max(r.Params, n), append(r.uses, paramUse{span{c.tok.Start, c.tok.End}, n, len(r.rows) + 1})
	}
}

// checkParams makes sure that each parameter gets the same type in a row's statement as in the whole.
func (r *Rows) checkParams() error {
	if r.Params > len(r.uses) {
		return errSharedParam
	}
	r.owners = append(r.owners, make([]int, r.Params)...)
	for _, use := range r.uses {
		if use.n == 0 {
			return errParams
		} else if owner := r.owners[use.n-1]; owner != 0 && owner != use.owner {
			return errSharedParam
		}
		r.owners[use.n-1] = use.owner
	}
	if slices.Contains(r.owners, 0) {
		return errSharedParam
	}
	return nil
}

// Row writes the statement for a row over sql. Its $n stands for the whole one's parameter params[n-1], counted from 0.
func (r *Rows) Row(i int, sql []byte, params []int) ([]byte, []int) {
	sql, params = append(sql[:0], r.head.of(r.sql)...), params[:0]
	for _, part := range []span{r.rows[i], r.tail} {
		first, _ := slices.BinarySearchFunc(r.uses, part.start, func(use paramUse, start int) int { return use.start - start })
		for _, use := range r.uses[first:] {
			if use.start >= part.end {
				break
			}
			at := slices.Index(params, use.n-1)
			if at < 0 {
				at, params = len(params), append(params, use.n-1)
			}
			sql, part.start = strconv.AppendInt(append(sql, r.sql[part.start:use.start+1]...), int64(at+1), 10), use.end
		}
		sql = append(sql, part.of(r.sql)...)
	}
	return sql, params
}
