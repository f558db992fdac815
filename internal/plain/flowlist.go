package plain

import "slices"

// The flow of a list of values to a list of names, each to the one at its place.

// takeSelectInto passes SELECT a, b INTO x, y, if the targets are variables.
func (f *flow) takeSelectInto(c *cursor) bool {
	rest := *c
	if !rest.take("select") {
		return false
	}
	values, _ := rest.takeOperand("into", "from", ";").split(",")
	if !rest.take("into") {
		return false
	}
	rest.take("strict")
	var targets []string
	for more := true; more; more = rest.take(",") {
		parts := rest.takeName()
		if len(parts) != 1 || parts[0] == "new" {
			return false
		}
		targets = append(targets, parts[0])
	}
	tail := rest
	if len(targets) != len(values) || slices.ContainsFunc(values, fillsSeveral) || !rest.done() && !rest.is("from", ";") || tail.takeStatement().hasAny("union") {
		return false
	}
	for i, name := range targets {
		f.define(spring{aName, name}, f.placed(values[i]))
	}
	*c = rest
	return true
}

func fillsSeveral(c cursor) bool { return c.done() || c.is("*", "distinct", "all") || isSpread(c) }

// namesValues takes (VALUES ..) AS v (a, b), also behind USING, or v (a, b) AS (VALUES ..), and reports whether c is either.
func (f *flow) namesValues(c cursor) bool {
	rest := c
	if rest.takeOperand("using"); rest.take("using") {
		c = rest
	}
	list, ahead := c.takeBrackets("(", ")")
	c.take("as")
	whole, columns := lastOf(c.takeName()), plainNames(c.takeList())
	if !ahead && c.take("as") {
		list, _ = c.takeBrackets("(", ")")
	}
	for joinWords[wordAt(&c)] {
		c.advance()
	}
	if columns == nil || !c.done() || !list.take("values") {
		return false
	}
	var rows [][]cursor
	for more := true; more; more = list.take(",") {
		row := list.takeList()
		if len(row) != len(columns) || slices.ContainsFunc(row, fillsSeveral) {
			return false
		}
		rows = append(rows, row)
	}
	if !list.done() {
		return false
	}
	for i, name := range columns {
		var o origins
		for _, row := range rows {
			o = append(o, f.read(row[i], false)...)
		}
		f.unpacked[whole] = append(f.unpacked[whole], f.field(name, o)...)
	}
	return true
}

// field notes what a field of a row has, and returns what stands for it.
func (f *flow) field(name string, o origins) origins {
	if _, known := f.defined[spring{aField, name}]; !known {
		f.unpacked[name], f.rowFields = append(f.unpacked[name], from(aField, name)...), append(f.rowFields, from(aField, name)...)
	}
	f.define(spring{aField, name}, o)
	return from(aField, name)
}

// usesNamesAlone reports whether the statement at c has no star and no TABLE. That of an insert's RETURNING has only its target's columns.
func usesNamesAlone(c cursor) bool {
	statement := c.takeStatement()
	inserts := statement.has("insert", "into")
	for ; !statement.done(); statement.advance() {
		if statement.is("table") || statement.next().is("*") && (statement.is("select", "distinct", "all", ",", ".", ")") || statement.is("returning") && !inserts) {
			return false
		}
	}
	return true
}
