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

// namesValues takes (VALUES ..) AS v (a, b), or v (a, b) AS (VALUES ..), and reports whether c is either.
func (f *flow) namesValues(c cursor) bool {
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
	for _, row := range rows {
		for i, value := range row {
			o := f.read(value, false)
			f.define(spring{aName, columns[i]}, o)
			f.define(spring{aField, columns[i]}, o)
		}
	}
	for _, name := range columns {
		f.rowFields, f.unpacked[whole] = append(f.rowFields, from(aField, name)...), append(f.unpacked[whole], from(aField, name)...)
	}
	return true
}
