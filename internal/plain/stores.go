package plain

import "slices"

// Stores describes the first INSERT .. VALUES of a function's body. It is only a hint: the statement may not run, and an argument
// may have been given another value.
type Stores struct {
	Table   string
	Columns map[string]Argument // those whose value is nothing but an argument
}

// Argument is an input of a function.
type Argument struct {
	Place int // among the inputs, counted from 0
	Name  string

	variable *variable
}

// noteInsert takes a statement, in case it is that one.
func (s *scanner) noteInsert(c cursor) {
	if s.detail == nil || s.stores != nil || !c.take("insert", "into") {
		return
	}
	table := c.takeName()
	columns, values := c.takeRow()
	if table == nil || len(columns) != len(values) {
		return
	}
	s.stores = &Stores{Table: table[len(table)-1], Columns: map[string]Argument{}}
	for i, value := range values {
		v := s.vars.find(variableAt(&value))
		if at := slices.IndexFunc(s.detail.inputs, func(a Argument) bool { return a.variable == v }); at >= 0 && value.next().done() {
			s.stores.Columns[variableAt(&columns[i])] = s.detail.inputs[at]
		}
	}
}

// takeRow reads [AS alias] (columns) VALUES (values).
func (c *cursor) takeRow() (columns, values []cursor) {
	c.takeUntil("(", "values")
	columns = c.takeList()
	c.take("values")
	return columns, c.takeList()
}

// takeList reads items between parentheses.
func (c *cursor) takeList() []cursor {
	inside, _ := c.takeBrackets("(", ")")
	items, _ := inside.split(",")
	return items
}
