package plain

import (
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// A body is straight if each success of it, for one operation of a trigger, makes the same plans. That includes the casts that
// PL/pgSQL looks up only once it has a row to store or a value to return. Those must be ones that no CREATE CAST can change.

// straightness reads a body against a whitelist.
type straightness struct {
	*walk
	f        *function
	c        cursor
	families map[string]family      // of its variables
	rows     map[string]catalog.Key // the types of its other variables
}

func (w *walk) isStraight(f *function) bool {
	compiledByType := func(oid uint32) bool { return datatypeOf(oid) >= recordType || slices.Contains(otherPolymorphs, oid) }
	if f.Language != "plpgsql" || f.Volatility == catalog.Immutable || w.vouches(f) || slices.ContainsFunc(f.Types, compiledByType) {
		return false
	}
	s := straightness{w, f, newCursor([]byte(f.Source), standard), map[string]family{"found": truths}, map[string]catalog.Key{}}
	for i, oid := range f.Types {
		s.families[f.name(i)] = familyOf(oid)
	}
	for declares := s.c.take("declare"); declares && !s.c.done() && !s.c.is("begin"); {
		if !s.declaration(s.c.takeStatement()) {
			return false
		}
	}
	return s.c.take("begin") && s.sequence() && s.c.is("end")
}

// otherPolymorphs are anyenum, and those for ranges and multiranges.
var otherPolymorphs = []uint32{3500, 3831, 4537, 4538, 5080}

func (s *straightness) declaration(c cursor) bool {
	name := variableAt(&c)
	c.advance()
	c.take("constant")
	spelt := c.takeUntil(":=", "=", "default", "not")
	word := spelt.word()
	delete(s.rows, name)
	s.families[name] = unrelated
	parts := spelt.takeName()
	spelt.takeBrackets("(", ")")
	if row := spelt.take("%", "rowtype"); parts != nil && spelt.done() {
		if s.rows[name] = keyOf(parts); !row && len(parts) == 1 {
			s.families[name] = s.familyNamed(word)
		}
	}
	return name != operationName && word != "alias"
}

const operationName = "tg_op"

func namesOperation(c cursor) bool {
	for ; !c.done(); c.advance() {
		if variableAt(&c) == operationName {
			return true
		}
	}
	return false
}

func (s *straightness) sequence() bool {
	for !s.c.done() {
		var ok bool
		switch {
		case s.c.atName() && s.c.next().is(":=", "=", "."):
			c := s.c.takeStatement()
			ok = !namesOperation(c.takeUntil(":=", "="))
		case s.c.is("end", "else", "elsif"):
			return true
		case s.c.take("if"):
			ok = s.branches() && s.c.take("end", "if", ";")
		default:
			ok = s.simple(s.c.takeStatement())
		}
		if !ok {
			break
		}
	}
	return false
}

// branches allows an IF that tests only TG_OP, or whose one branch fails.
func (s *straightness) branches() bool {
	for more := true; more; more = s.c.take("elsif") {
		_, byOperation := operationsIn(s.c.takeUntil("then"))
		if s.c.advance(); !byOperation || s.f.Result != triggerOID {
			return failsPlainly(s.c.takeStatement())
		}
		if !s.sequence() {
			return false
		}
	}
	return !s.c.take("else") || s.sequence()
}

// failsPlainly reports whether a statement raises an error that is made of strings and variables, and so looks up no name.
func failsPlainly(c cursor) bool {
	if !c.take("raise") || !c.take("exception") && c.tok.Kind != sqltext.String {
		return false
	}
	for more := true; more; more = c.takeAny(",", "using") {
		if c.is("errcode", "hint", "detail") && c.next().is("=") {
			c = *c.next().next()
		}
		if c.tok.Kind == sqltext.String {
			c.advance()
		} else {
			c.takeName()
		}
	}
	return c.done()
}

func (s *straightness) simple(c cursor) bool {
	switch c.word() {
	case "null", "perform", "raise", "notify", "lock":
		return true
	case "get":
		return !namesOperation(c)
	case "return":
		return s.returns(*c.next())
	case "select", "insert", "update", "delete", "with":
		return s.sql(c)
	}
	return false
}

func (s *straightness) returns(c cursor) bool {
	if c.done() || c.is("query") || s.f.Result == triggerOID {
		return true
	}
	gives := s.families[variableAt(&c)]
	if c.tok.Kind == sqltext.Number {
		gives = numbers
	} else if c.is("true", "false") {
		gives = truths
	}
	row := s.table(s.rows[variableAt(&c)])
	return c.next().done() && (c.is("null") || gives.is(familyOf(s.f.Result)) || row != nil && row.rowType == s.f.Result)
}

// table returns the one relation that a name of the body's can stand for, or nil.
func (s *straightness) table(key catalog.Key) *relation {
	if o := s.objects[key]; o != nil && s.met[key] && o.namesakes == 1 && len(o.relations) == 1 {
		return &o.relations[0]
	}
	return nil
}

// sql allows an INTO that always gets a row, or needs no cast that could change.
func (s *straightness) sql(c cursor) bool {
	var source []string
	switch {
	case c.take("select"):
	case c.take("insert", "into"), c.take("update"), c.take("delete", "from"):
		source = c.takeName()
		c.takeUntil("returning", "into", "from", "using")
	default:
		for c.takeUntil("into", "insert"); c.take("insert", "into"); {
			c.takeUntil("into")
		}
	}
	c.take("returning")
	items, _ := c.takeUntil("into").split(",")
	if !c.take("into") {
		return c.done()
	}
	strict := c.take("strict")
	list := c.takeUntil("from")
	targets, _ := list.split(",")
	if namesOperation(list) || len(targets) == 0 {
		return false
	} else if strict || list.next().done() && s.rows[variableAt(&list)] == catalog.ByName("", "record") {
		return true
	}
	if c.take("from") {
		source = c.takeName()
		if alias := c.takeUntil("where", "order", "limit", "for"); !alias.next().done() || c.hasAny("union", "intersect", "except") {
			return false
		}
	}
	return source != nil && slices.EqualFunc(items, targets, func(item, target cursor) bool { return s.fits(keyOf(source), item, target) })
}

// fits reports whether an item is a column of a table, or all of them, and of the family of its target.
func (s *straightness) fits(source catalog.Key, item, target cursor) bool {
	table, variable := s.table(source), variableAt(&target)
	if table == nil || !target.next().done() || !item.next().done() {
		return false
	}
	return item.is("*") && s.rows[variable] == source || item.atName() && s.families[variable].is(familyOf(table.columns[variableAt(&item)]))
}

// family is built-in types between any two of which there is a built-in cast.
type family uint8

const (
	unrelated family = iota
	numbers
	words
	truths
	moments
	documents
	uuids
)

var members = [...]struct {
	oids  []uint32
	names []string
}{
	numbers: {
		[]uint32{pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.NumericOID, pgtype.Float4OID, pgtype.Float8OID},
		[]string{"smallint", "int", "integer", "bigint", "int2", "int4", "int8", "numeric", "decimal", "real", "float", "float4", "float8"},
	},
	words:     {[]uint32{pgtype.TextOID, pgtype.VarcharOID}, []string{"text", "varchar"}},
	truths:    {[]uint32{pgtype.BoolOID}, []string{"bool", "boolean"}},
	moments:   {[]uint32{pgtype.DateOID, pgtype.TimestampOID, pgtype.TimestamptzOID}, []string{"date", "timestamp", "timestamptz"}},
	documents: {[]uint32{pgtype.JSONOID, pgtype.JSONBOID}, []string{"json", "jsonb"}},
	uuids:     {[]uint32{pgtype.UUIDOID}, []string{"uuid"}},
}

func (f family) is(other family) bool { return f != unrelated && f == other }

func familyOf(oid uint32) family {
	for f, m := range members {
		if slices.Contains(m.oids, oid) {
			return family(f)
		}
	}
	return unrelated
}

// familyNamed takes a word that has no namesake of the database's own.
func (s *straightness) familyNamed(word string) family {
	for f, m := range members {
		if o := s.objects[catalog.ByName("", word)]; o != nil && !o.many && o.namesakes == 0 && slices.Contains(m.names, word) {
			return family(f)
		}
	}
	return unrelated
}
