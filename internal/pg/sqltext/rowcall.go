package sqltext

import (
	"slices"
	"strconv"
	"strings"
)

// StarQuery is a query whose star may stand for a function's columns, and whose rows do not depend on how many those are.
// Its lists also have words that are none of what they say.
type StarQuery struct {
	Calls, Casts, Relations []string
	Names                   []string `json:"-"` // all

	end int // of its last token
}

// ReadStarQuery returns nil for any other text.
func ReadStarQuery(sql []byte, d Dialect) *StarQuery {
	c := newCursor(sql, d)
	if !c.isAny("select", "with") || !slices.Contains(sql, '*') {
		return nil
	}
	var q StarQuery
	var star, calls, sorts bool
	var in fromClause
	for previous := c; c.tok.Kind != EOF && !c.isByte(';'); previous, c = c, c.peek() {
		next := c.peek()
		byPlace := sorts && c.tok.Kind == Number && previous.isAny("by", ",", "(")
		if byPlace || c.isAny("union", "intersect", "except", "natural", "into", "returning") || c.is("distinct") && !next.is("from") {
			return nil
		}
		from := in.follow(c)
		star, sorts = star || c.isByte('*') && previous.isAny("select", ",", "."), sorts || c.is("by")
		calls = calls || c.isByte('.') && previous.isByte(')')
		q.end = c.tok.End
		if !c.isName() {
			continue
		}
		name, _ := c.lex.Ident(c.tok)
		switch q.Names = append(q.Names, name); {
		case next.isByte('('):
			q.Calls, calls = append(q.Calls, name), calls || from && previous.isAny("from", "join", "lateral", ",", ".")
		case previous.is("::"):
			q.Casts = append(q.Casts, name)
		case !next.isByte('.') && !previous.isAny(")", "as"):
			q.Relations = append(q.Relations, name)
		}
	}
	if !star || !calls {
		return nil
	}
	return &q
}

// Keeping returns the two parts that make the query give only the columns with a name in the list, and under that name. The query goes between them.
func (q *StarQuery) Keeping(names []string) (head, tail string, end int) {
	var all, kept []string
	for i, name := range names {
		if all = append(all, "c"+strconv.Itoa(i)); name != "" {
			kept = append(kept, all[i]+" AS "+QuoteIdent(name))
		}
	}
	return "SELECT " + strings.Join(kept, ", ") + " FROM (", ") pgcarpool (" + strings.Join(all, ", ") + ")", q.end
}

// fromClause tells whether a token may be in one.
type fromClause struct {
	within bool
	outer  []bool // the same for each bracket that is open
}

func (f *fromClause) follow(c cursor) bool {
	switch last := len(f.outer) - 1; {
	case c.isByte('('):
		f.outer = append(f.outer, f.within)
	case c.isByte(')') && last >= 0:
		f.within, f.outer = f.outer[last], f.outer[:last]
	case c.isAny("select", "from"):
		f.within = c.is("from")
	}
	return f.within
}
