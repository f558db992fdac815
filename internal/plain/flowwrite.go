package plain

import (
	"slices"
)

// The flow of values into the columns of an insert or an update.

// insert passes the columns, and their values if a list of those follows. Other values are loose.
func (f *flow) insert(c *cursor, w *storing) {
	if w.inserted == nil {
		w.inserted = map[string][]origins{}
	}
	if c.take("as") {
		c.advance()
	}
	var columns []cursor
	if c.is("(") && !c.next().startsQuery() {
		columns = c.takeList()
	}
	give := func(values []cursor) {
		for i, value := range values {
			name := numbered(i + 1)
			if i < len(columns) {
				name = variableAt(&columns[i])
			}
			if isSpread(value) {
				f.spread(w, columns, values, i)
				return
			}
			w.inserted[name], w.spelt[name] = append(w.inserted[name], f.placed(value)), append(w.spelt[name], value)
		}
	}
	list := *c.next()
	if list.take("distinct") && list.take("on") {
		list.takeList()
	}
	values, _ := list.takeOperand("from", "where", "on", "returning").split(",")
	switch {
	case c.take("values"):
		for more := true; more; more = c.take(",") {
			give(c.takeList())
		}
		w.whole = c.done() || c.is("on", "returning")
	case c.is("select") && !isUnion(*c) && !slices.ContainsFunc(values, func(v cursor) bool {
		return v.is("*") || v.has(".", "*") && (!isSpread(v) || !v.is("new") && f.rowTypes[wordAt(&v)] == nil)
	}):
		*c = list
		give(values)
	case !c.is("default"):
		w.inserted[star] = []origins{from(aName, star)}
		for _, column := range columns {
			w.inserted[variableAt(&column)] = w.inserted[star]
		}
	}
}

// isSpread reports whether a value ends in .*, and so fills several columns.
func isSpread(c cursor) bool {
	for ; !c.done(); c.advance() {
		if c.is(".") && c.next().is("*") && c.next().next().done() {
			return true
		}
	}
	return false
}

// spread takes an insert's values from such a one on. The fields of NEW or of a known variable go to their places, and all else may go to any column.
func (f *flow) spread(w *storing, columns, values []cursor, first int) {
	switch c := values[first]; {
	case c.take("new", ".", "*"):
		for i := first; i < len(columns); i++ {
			name := variableAt(&columns[i])
			w.inserted[name] = append(w.inserted[name], from(newColumn, ordinal(i-first+1)))
		}
		if columns == nil {
			w.newAfter = append(w.newAfter, first)
		}
		first++
	case f.rowTypes[wordAt(&c)] != nil && c.next().next().is("*"):
		for i, field := range f.rowTypes[wordAt(&c)] {
			name := numbered(first + i + 1)
			if first+i < len(columns) {
				name = variableAt(&columns[first+i])
			}
			w.inserted[name] = append(w.inserted[name], f.fieldOf(wordAt(&c), field.name))
		}
		first++
	}
	for _, value := range values[first:] {
		w.inserted[star] = append(w.inserted[star], f.placed(value))
	}
}

func isUnion(c cursor) bool {
	c.takeUntil("union")
	return c.is("union")
}

// placed reads a value that goes to a column.
func (f *flow) placed(c cursor) origins {
	if c.is("default") {
		return from(theDefault, "")
	}
	alias := c
	if value := alias.takeOperand("as"); !alias.done() {
		c = value
	}
	return f.read(c, false)
}

// update passes the items of SET.
func (f *flow) update(c *cursor, w *storing) {
	items, _ := c.takeOperand("from", "where", "returning", "when").split(",")
	for _, item := range items {
		targets := item.takeUntil("=")
		item.advance()
		value := f.placed(item)
		for ; !targets.done(); targets.advance() {
			if name := variableAt(&targets); targets.atName() {
				w.updated[name] = append(w.updated[name], value)
				keeps := value.has(spring{aName, name}) && !item.hasAny("case")
				switch counts := keeps && item.has("+") || item.hasAny("+", "-") && f.mayCount(w, name, value) && isSumWith(item, name, 0); {
				case counts && !value.has(spring{kind: theClock}) && !onlyFills(item, name):
					w.adds = true
				case !keeps || !item.is("greatest", "least") && !item.has("||"):
					w.replaced = append(w.replaced, name)
				}
			}
		}
	}
	w.tested = w.inserted != nil && c.is("where")
}

// onlyFills reports whether a value is coalesce(column, ..), which drops what is new.
func onlyFills(c cursor, column string) bool {
	if !c.take("coalesce") {
		return false
	}
	items := c.takeList()
	return c.done() && len(items) > 0 && nameAlone(items[0]) == column
}

// mayCount reports whether a column is known to be a number, and nothing that is stored chooses its value.
func (f *flow) mayCount(w *storing, name string, value origins) (isNumber bool) {
	for _, c := range f.columnsOf(w.table) {
		if slices.ContainsFunc(value, func(s strand) bool { return s.spring == spring{aName, c.name} && s.through&chooses != 0 }) {
			return false
		}
		isNumber = isNumber || c.name == name && slices.Contains(withoutTimes, c.given)
	}
	return isNumber
}

// isSumWith reports whether a value is a stored column's, with or without other terms, whichever arms of CASE are chosen.
func isSumWith(c cursor, column string, depth int) bool {
	for negated := false; !c.done() && depth < maxDepth; c.advance() {
		if term := c.takeOperand("+", "-"); !negated && isStored(term, column, depth) {
			return true
		}
		negated = c.is("-")
	}
	return false
}

// isStored is isSumWith for one term.
func isStored(c cursor, column string, depth int) bool {
	switch {
	case c.take("case"):
		arms := c.takeOperand()
		for arms.takeOperand("then"); arms.take("then") && isSumWith(arms.takeOperand("when", "else"), column, depth+1); arms.takeOperand("then") {
			if arms.take("else") {
				return c.next().done() && isSumWith(arms, column, depth+1)
			}
		}
		return false
	case c.take("coalesce"), c.is("("):
		items := c.takeList()
		return c.done() && len(items) > 0 && isSumWith(items[0], column, depth+1)
	}
	return !c.is("excluded", "new") && nameAlone(c) == column
}
