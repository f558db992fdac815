package plain

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// A statement is bare if no new function, type or cast can give it another meaning: each operator and call in it has an exact match in
// pg_catalog, and each value has a built-in way to its column's type. Only a table could then hide one of its names.
// This is a parser for a small part of SQL, and whatever it does not know is not bare.

// NamesNoTable reports whether the statement is known to reach no relation.
func (v *Verdict) NamesNoTable() bool {
	return !v.Unread && !slices.ContainsFunc(v.objects, func(o *object) bool { return len(o.relations) > 0 })
}

// IsBare takes the text of the statement, and the types of its parameters.
func (v *Verdict) IsBare(sql []byte, d sqltext.Dialect, params []uint32) bool {
	if h := v.held; !h.Covered || h.Code || h.Secured || h.Actor != "" || slices.ContainsFunc(v.objects, func(o *object) bool { return o.varchars }) {
		return false
	}
	b := bare{objects: v.objects, params: params, c: newCursor(sql, d)}
	switch c := &b.c; {
	case c.is("select"):
		b.query()
	case c.take("insert", "into"):
		b.insert()
	case c.take("update"):
		b.update()
	case c.take("delete", "from"):
		b.table()
		b.where()
		b.returning()
	default:
		return false
	}
	b.c.take(";")
	return !b.failed && b.c.done() && !b.c.invalid
}

type bare struct {
	objects []*object
	params  []uint32
	c       cursor
	tables  []source // that are in scope, the innermost last
	depth   int
	failed  bool
}

// source is a table under the name that a statement has for it. It stands for all its namesakes.
type source struct {
	name      string
	columns   []column
	namesakes int
}

// typeOf returns that of a column which all the namesakes have alike. Any is true if one of them has that name.
func (s *source) typeOf(name string) (t uint32, any bool) {
	alike := 0
	for _, c := range s.columns {
		if c.name == name && (!any || c.given == t) {
			t, any, alike = c.given, true, alike+1
		}
	}
	if alike != s.namesakes {
		return 0, any
	}
	return t, any
}

// need fails the statement unless a condition holds. The cursor is then at its end, so that all loops stop.
func (b *bare) need(holds bool) {
	if !holds {
		b.failed, b.c.limit = true, b.c.tok.Start
		b.c.settle()
	}
}

// each parses a list.
func (b *bare) each(item func()) {
	for item(); b.c.take(","); {
		item()
	}
}

func (b *bare) inBrackets(inside func()) {
	b.need(b.c.take("("))
	inside()
	b.need(b.c.take(")"))
}

// behindTable are the words that are no alias there, though they are not reserved.
var behindTable = []string{"set", "values", "join", "inner", "left", "right", "full", "cross", "natural", "tablesample", "overriding", "is", "like", "ilike", "between"}

func (b *bare) alias() string {
	c := &b.c
	if c.take("as") || c.atName() && !sqltext.IsReserved(c.word()) && !c.is(behindTable...) {
		name := c.takeName()
		if b.need(len(name) == 1); !b.failed {
			return name[0]
		}
	}
	return ""
}

// table brings one into scope.
func (b *bare) table() source {
	b.need(!sqltext.IsReserved(b.c.word()))
	parts := b.c.takeName()
	if b.need(len(parts) == 1 || len(parts) == 2); b.failed {
		return source{}
	}
	key, s := keyOf(parts), source{name: b.alias()}
	var met []uint32
	for _, o := range b.objects {
		if o.key.Name == key.Name && o.key.Form != catalog.Like && (key.Schema == "" || o.key.Schema == key.Schema) {
			s.columns = append(s.columns, slices.DeleteFunc(slices.Clone(o.layout.columns), func(c column) bool { return slices.Contains(met, c.table) })...)
			for _, r := range o.relations {
				include(&met, r.OID)
			}
		}
	}
	if s.namesakes = len(met); s.name == "" {
		s.name = key.Name
	}
	b.need(len(s.columns) > 0)
	b.tables = append(b.tables, s)
	return s
}

// query returns the types of its result, with zero for a star.
func (b *bare) query() (result []uint32) {
	c, outer := &b.c, len(b.tables)
	b.need(c.take("select"))
	c.take("distinct")
	list := c.takeUntil("from", "where")
	if c.take("from") {
		b.each(b.joins)
	}
	rest := *c
	*c = list
	result, labels := b.targets()
	if b.need(c.done()); !b.failed {
		*c = rest
	}
	b.where()
	key := func() {
		if name := variableAt(c); !slices.Contains(labels, name) || !c.next().done() && !c.next().is(",", ")", ";", "asc", "desc", "nulls", "limit", "order") {
			b.expression()
		} else {
			c.advance()
		}
		_ = c.takeAny("asc", "desc")
		_ = c.take("nulls", "first") || c.take("nulls", "last")
	}
	for _, clause := range []string{"group", "order"} {
		if c.take(clause, "by") {
			b.each(key)
		}
	}
	for c.takeAny("limit", "offset") {
		b.need(isInteger(b.expression()))
	}
	if c.take("for", "update") || c.take("for", "share") || c.take("for", "no", "key", "update") || c.take("for", "key", "share") {
		_ = c.take("skip", "locked") || c.take("nowait")
	}
	b.tables = b.tables[:outer]
	return result
}

func (b *bare) joins() {
	c := &b.c
	b.table()
	for c.take("join") || c.take("inner", "join") || c.take("left", "join") || c.take("left", "outer", "join") {
		b.table()
		b.need(c.take("on") && b.expression() == boolOID)
	}
}

func (b *bare) targets() (types []uint32, labels []string) {
	c := &b.c
	b.each(func() {
		if star := *c; star.take("*") || len(star.takeName()) == 1 && b.find(variableAt(c)) != nil && star.take(".", "*") {
			*c, types = star, append(types, 0)
			return
		}
		types, labels = append(types, b.expression()), append(labels, b.alias())
	})
	return types, labels
}

// find returns the table of a name, or nil.
func (b *bare) find(name string) *source {
	for i, s := range slices.Backward(b.tables) {
		if s.name == name {
			return &b.tables[i]
		}
	}
	return nil
}

func (b *bare) where() {
	if b.c.take("where") {
		b.need(b.expression() == boolOID)
	}
}

func (b *bare) returning() {
	if b.c.take("returning") {
		b.targets()
	}
}

// target passes the name of a column, and returns its type.
func (b *bare) target(of *source) uint32 {
	t, _ := of.typeOf(variableAt(&b.c))
	b.need(len(b.c.takeName()) == 1 && t != 0)
	return t
}

func (b *bare) valueFor(t uint32) {
	if !b.c.take("default") {
		b.need(isAssignable(b.expression(), t))
	}
}

func (b *bare) assignments(to *source) {
	b.need(b.c.take("set"))
	b.each(func() {
		t := b.target(to)
		b.need(b.c.take("="))
		b.valueFor(t)
	})
	b.where()
}

func (b *bare) update() {
	s := b.table()
	b.assignments(&s)
	b.returning()
}

func (b *bare) insert() {
	c, s := &b.c, b.table()
	var types []uint32
	if c.is("(") {
		b.inBrackets(func() { b.each(func() { types = append(types, b.target(&s)) }) })
	} else {
		b.need(s.namesakes == 1)
		for _, column := range slices.SortedFunc(slices.Values(s.columns), func(a, b column) int { return a.number - b.number }) {
			types = append(types, column.given)
		}
	}
	b.need(c.take("values"))
	b.each(func() {
		left := types
		b.inBrackets(func() {
			b.each(func() {
				if b.need(len(left) > 0); !b.failed {
					b.valueFor(left[0])
					left = left[1:]
				}
			})
		})
	})
	if c.take("on", "conflict") {
		if c.is("(") {
			b.inBrackets(func() { b.each(func() { b.target(&s) }) })
		}
		if !c.take("do", "nothing") {
			b.need(c.take("do", "update"))
			b.tables = append(b.tables, source{"excluded", s.columns, s.namesakes})
			b.assignments(&s)
		}
	}
	b.returning()
}
