package plain

import (
	"regexp"
	"slices"
	"strconv"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// flow is where some texts take the clock's time. It goes by bare names, and knows neither scopes nor the order of statements.
type flow struct {
	writes    []*storing
	orders    []order
	variables map[string][]origins
	stamps    map[string][]origins // what triggers give to columns
	loose     timing               // of what goes where it is not followed, so that any name may have it
}

// storing is a statement that inserts or updates.
type storing struct {
	table        string               // empty if it is not known
	inserted     map[string][]origins // by the columns' names, or by "#" and their places; nil if it inserts nothing
	updated      map[string][]origins
	maySkip      bool // it may meet a key without an error
	planned      bool // see Text
	adds, tested bool // it adds to a stored value; it has a condition behind that
}

// readCode reads a body, and the strings that it may execute.
func (f *flow) readCode(source string, maySkip bool, depth int) {
	c, maySkip := newCursor([]byte(source), standard), maySkip || skipWords.MatchString(source)
	f.read(c, true, maySkip)
	if depth < maxDepth && c.has("execute") {
		f.readStrings(c, maySkip, depth+1)
	}
}

func (f *flow) readStrings(c cursor, maySkip bool, depth int) {
	for ; !c.done(); c.advance() {
		if c.tok.Kind == sqltext.String {
			text, _ := c.lexer.StringValue(c.tok)
			f.readCode(text, maySkip, depth)
		}
	}
}

// read takes statements in SQL or PL/pgSQL.
func (f *flow) read(c cursor, inCode, maySkip bool) {
	f.orders = append(f.orders, ordersIn(c, inCode)...)
	for !c.done() {
		r := flowReader{flow: f, c: c.takeStatement(), inCode: inCode, maySkip: maySkip}
		r.statement()
	}
}

type flowReader struct {
	*flow
	c               cursor
	inCode, maySkip bool
	write           *storing // the latest
}

func (r *flowReader) statement() {
	c := &r.c
	for previous, rest := "begin", *c; ; {
		here := *c
		switch starts := r.inCode && r.write == nil && blockWords.MatchString(previous); {
		case c.done():
		case starts && c.is("raise"):
			c.takeUntil()
		case c.is("<", "<=", ">", ">="): // what is compared goes nowhere
			c.advance()
			c.takeUntil(append([]string{",", "select", "union"}, clauseWords...)...)
		case c.take("insert", "into"):
			r.begin()
			r.insert()
		case c.take("merge", "into"), previous != "do" && previous != "for" && !c.next().is("set") && c.take("update"):
			r.begin()
		case r.write != nil && previous == "then" && c.take("insert"):
			r.insert()
		case r.write != nil && c.take("set"):
			r.update()
		case !starts || !r.assignment():
			previous = c.word()
			c.advance()
			continue
		}
		if r.loose |= readOrigins(rest.upTo(&here), r.inCode).timing & (clocked | rounded); here.done() {
			return
		}
		previous, rest = "", *c
	}
}

var blockWords = regexp.MustCompile(`^(begin|declare|then|else|loop)$`)

// assignment passes one, or a declaration with a value.
func (r *flowReader) assignment() bool {
	c := r.c
	if blockWords.MatchString(c.word()) {
		return false
	}
	parts := c.takeName()
	if !c.is("=") {
		if c.takeUntil(":=", "then", "loop"); !c.is(":=") {
			return false
		}
	}
	if c.advance(); parts == nil {
		return false
	}
	to, name := r.variables, parts[len(parts)-1]
	if len(parts) == 2 && parts[0] == "new" {
		to = r.stamps
	}
	declared := readOrigins(r.c.upTo(&c), true)
	value := readOrigins(c.takeUntil("insert", "update", "merge"), true)
	value.timing |= declared.timing & rounded
	to[name], r.c = append(to[name], value), c
	return true
}

func (r *flowReader) begin() {
	r.write = &storing{updated: map[string][]origins{}, maySkip: r.maySkip}
	r.writes = append(r.writes, r.write)
	r.c.take("only")
	if parts := r.c.takeName(); parts != nil {
		r.write.table = parts[len(parts)-1]
	}
}

// insert passes the columns, and their values if a list of those follows. Other values are loose.
func (r *flowReader) insert() {
	c, w := &r.c, r.write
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
			name := "#" + strconv.Itoa(i+1)
			if i < len(columns) {
				name = variableAt(&columns[i])
			}
			if !value.is("default") {
				w.inserted[name] = append(w.inserted[name], readOrigins(value, r.inCode))
			}
		}
	}
	switch {
	case c.take("values"):
		for more := true; more; more = c.take(",") {
			give(c.takeList())
		}
	case c.take("select") && !c.is("distinct", "*") && !c.next().next().is("*"):
		values, _ := c.takeUntil("from", "where", "on", "union", "returning").split(",")
		give(values)
	case !c.is("default"):
		r.write.inserted["*"] = []origins{{names: []string{"*"}}}
		for _, column := range columns {
			w.inserted[variableAt(&column)] = w.inserted["*"]
		}
	}
}

// update passes the items of SET.
func (r *flowReader) update() {
	w := r.write
	items, _ := r.c.takeOperand("from", "where", "returning", "when").split(",")
	for _, item := range items {
		targets := item.takeUntil("=")
		value := readOrigins(item, r.inCode)
		for ; !targets.done(); targets.advance() {
			if name := variableAt(&targets); targets.atName() {
				w.updated[name] = append(w.updated[name], value)
				w.adds = w.adds || item.has("+") && value.timing&clocked == 0 && slices.Contains(value.names, name)
			}
		}
	}
	w.tested = r.c.is("where")
}
