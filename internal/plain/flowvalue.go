package plain

import (
	_ "embed"
	"regexp"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

//go:embed immutable.txt
var immutableText string

var (
	clocks     = setOf("now", "transaction_timestamp", "statement_timestamp", "clock_timestamp", "timeofday", "uuid_extract_timestamp")
	clockWords = setOf("current_timestamp", "current_time", "localtime", "localtimestamp")
	// keepers give a time as they get it, or only look like calls.
	keepers = setOf("coalesce", "nullif", "greatest", "least", "timezone", "min", "max", "row", "array", "unnest", "cast", "values", "exists",
		"any", "all", "in", "not", "as", "using", "over", "filter", "materialized", "lateral", "distinct", "return", "between", "make_interval",
		"to_json", "to_jsonb", "row_to_json", "json_build_object", "jsonb_build_object", "json_build_array", "jsonb_build_array", "hstore")
	// ignorers give nothing of their arguments.
	ignorers = setOf("pg_notify", "array_length", "cardinality", "json_typeof", "jsonb_typeof")
	// wholeTypes take a time whole, or not at all.
	wholeTypes = setOf("text", "json", "jsonb", "record", "smallint", "int", "integer", "bigint", "boolean", "uuid")
	// cutters keep only what their unit, stride or format says.
	cutters = setOf("date_trunc", "date_bin", "time_bucket", "date_part", "extract", "to_char")
	idMaker = regexp.MustCompile(`^(nextval|gen_random_uuid|uuidv[47]|uuid_generate_v[147](mc)?)$`)
	// immutable has the built-in functions that builtins lacks. They matter only where the catalog cannot be read.
	immutable = setOf(strings.Fields(immutableText)...)
)

// value reads an expression.
func (f *flow) value(c cursor) origins {
	out, _ := f.sides(c)
	return out
}

// sides is value, and also returns where the strands behind the last comparison begin.
func (f *flow) sides(c cursor) (out origins, right int) {
	var through taint  // of all on this side of a comparison
	side, term := 0, 0 // where that side's strands begin, and the last operand's
	for first := c.tok.Start; !c.done(); {
		switch word, next := wordAt(&c), len(out); {
		case f.isTypedRow(c):
			term, out = next, append(out, f.takeTypedRow(&c)...)
		case word == "(" || word == "[":
			c.advance()
			term, out = next, append(out, f.read(c.takeUntil(), false)...)
			c.advance()
		case word == "case":
			c.advance()
			term, out = next, append(out, f.arms(c.takeOperand())...)
			c.advance()
		case word == "::" || word == "as" && !c.next().is("(", "materialized", "not"):
			if word == "as" {
				term = 0
			}
			if c.advance(); c.is("date") {
				out = out[:term]
			} else if !keepsTime(c) {
				out[term:].via(cut)
			}
			if c.takeName(); c.is("(") {
				f.noteList(c)
				c.takeBrackets("(", ")")
			}
		case c.take("at", "time", "zone"), c.take("with", "time", "zone"), c.take("without", "time", "zone"), c.takeAny("=>", ":="):
		case c.take("is", "null"), c.take("is", "not", "null"):
			out = out[:min(side, len(out))]
		case c.takeAny(comparisons...):
			out[min(side, next):].via(through)
			side, term, through = next, next, 0
		case c.take("+"):
			through |= increased
		case c.take("-"):
			out[min(side, next):].via(reduced)
		case f.takeFewMillis(&c):
		case f.takeNegativeProduct(&c):
			term, out = next, append(out, from(aSpan, "").via(backwards)...)
		case f.takeRoundedNow(&c):
			term, out = next, append(out, from(theClock, "").via(cut)...)
		case c.atName():
			term, out = next, append(out, f.name(&c)...)
		case isLiteral(c.tok), c.tok.Kind == sqltext.Param:
			term, out = next, append(out, f.constant(&c)...)
			c.advance()
		case c.tok.Start == first && c.take("*"):
			out = from(aName, star)
		case c.take("*"): // no time can be multiplied, and what was made of one is cut already
			out = append(out, from(aSpan, "")...)
		default:
			through |= cut
			c.advance()
		}
		term = min(term, len(out))
	}
	right = min(side, len(out))
	out[right:].via(through)
	return out, right
}

// isTypedRow reports whether c begins with a row whose fields' names are known, as in (1, now())::spec.
func (f *flow) isTypedRow(c cursor) bool {
	if c.take("row"); !c.is("(") || c.next().startsQuery() {
		return false
	}
	items := c.takeList()
	return len(items) > 1 && c.take("::") && len(f.columnsOf(lastOf(c.takeName()))) == len(items) && !slices.ContainsFunc(items, isSpread)
}

// takeTypedRow passes one. Its fields go on under their names.
func (f *flow) takeTypedRow(c *cursor) (fields origins) {
	c.take("row")
	items := c.takeList()
	c.take("::")
	for i, field := range f.columnsOf(lastOf(c.takeName())) {
		o := f.read(items[i], false)
		if !field.keepsTime() {
			o.via(cut)
		}
		fields = append(fields, f.field(field.name, o)...)
	}
	return fields
}

// takeFewMillis passes a product that is known to be below a second, such as 5 * interval '1 ms'.
func (f *flow) takeFewMillis(c *cursor) bool {
	rest := *c
	takeUnit := func() bool {
		rest.take("interval")
		if rest.tok.Kind != sqltext.String || !tinyUnit.Match(rest.text()) {
			return false
		}
		rest.advance()
		rest.take("::", "interval")
		return true
	}
	takeFactor := func() bool {
		if rest.tok.Kind != sqltext.Number && rest.tok.Kind != sqltext.Param {
			return false
		} else if m := f.meaningAt(&rest); m == notGiven || m == thousandUp {
			return false
		}
		for rest.advance(); rest.take("::"); {
			rest.takeName()
		}
		return true
	}
	found := takeFactor() && rest.take("*") && takeUnit()
	if !found {
		rest = *c
		found = takeUnit() && rest.take("*") && takeFactor()
	}
	if found = found && !rest.is("*"); found {
		*c = rest
	}
	return found
}

// takeNegativeProduct passes one of a negative value and a positive one, such as 5 * interval '-1 min'.
func (f *flow) takeNegativeProduct(c *cursor) bool {
	rest := *c
	takeSign := func() int {
		rest.take("interval")
		if !isLiteral(rest.tok) && rest.tok.Kind != sqltext.Param {
			return 0
		}
		m, isNumber := f.meaningAt(&rest), rest.tok.Kind == sqltext.Number
		for rest.advance(); rest.take("::"); {
			rest.takeName()
		}
		if m == negativeSpan {
			return -1
		} else if isNumber && m != noSpan || m == longUnit || m == sixtyUp || m == thousandUp {
			return 1
		}
		return 0
	}
	first := takeSign()
	found := first != 0 && rest.take("*") && takeSign() == -first && !rest.is("*", "/")
	if found {
		*c = rest
	}
	return found
}

// takeRoundedNow passes a constant like timestamptz(0) 'now'.
func (f *flow) takeRoundedNow(c *cursor) bool {
	rest := *c
	if !c.atName() || sqltext.IsReserved(c.word()) || c.is("date") || keepsTime(rest) {
		return false
	}
	if rest.takeName(); rest.is("(") && rest.next().tok.Kind == sqltext.Number {
		rest.takeList()
	}
	if rest.takeAny("with", "without") {
		rest.take("time", "zone")
	}
	if rest.tok.Kind != sqltext.String || f.meaningAt(&rest) != nowWord {
		return false
	}
	*c = *rest.next()
	return true
}

// keepsTime reports whether c begins with a type that keeps the microseconds of a time.
func keepsTime(c cursor) bool {
	name := lastOf(c.takeName())
	return wholeTypes[name] || (name == "timestamp" || name == "timestamptz") && (!c.is("(") || c.next().isFullPrecision())
}

// isFullPrecision reports whether the token is the number of digits that a time has after its seconds.
func (c *cursor) isFullPrecision() bool {
	return string(c.text()) == "6" && (c.next().done() || c.next().is(")"))
}

// meaningAt returns that of a constant or a parameter.
func (f *flow) meaningAt(c *cursor) meaning {
	switch text, _ := c.lexer.StringValue(c.tok); {
	case c.tok.Kind == sqltext.String:
		return meaningOf(append([]byte{}, text...))
	case c.tok.Kind == sqltext.Number:
		return meaningOf(c.text())
	case f.inCode:
	case c.tok.Kind == sqltext.Param:
		return f.ask(paramAt(c), "")
	case c.atName() && f.fields[variableAt(c)] > 0:
		return f.ask(f.fields[variableAt(c)], variableAt(c))
	}
	return notGiven
}

func (f *flow) constant(c *cursor) origins {
	switch m := f.meaningAt(c); {
	case c.tok.Kind == sqltext.Param && f.body.arguments[string(c.text())]:
		return origins{{spring: argumentOf(f.body.name, string(c.text()))}}
	case c.tok.Kind == sqltext.Param && f.inCode:
		return from(aName, string(c.text()))
	case c.tok.Kind == sqltext.String && strings.Contains(string(c.text()), anyText):
		return from(aName, anyText)
	case m == nowWord:
		return from(theClock, "")
	case m == notGiven, m == noSpan, isLiteral(c.tok) && !strings.ContainsAny(string(c.text()), "123456789"):
		return nil
	case m == negativeSpan:
		return from(aSpan, "").via(backwards)
	}
	return from(aSpan, "")
}

// arms reads the inside of a CASE, but for an arm that a client's NULL turns off.
func (f *flow) arms(c cursor) (out origins) {
	if operand := c.takeOperand("when"); !operand.done() {
		out = f.test(operand, nil, false).via(chooses)
	}
	for !c.done() {
		start := c
		c.advance()
		arm := c.takeOperand("when", "else")
		tested := arm.takeOperand("is")
		if !start.is("when") || !isAlone(tested) || !arm.take("is", "not", "null", "then") || f.meaningAt(&tested) != nullValue {
			out = append(out, f.read(start.upTo(&c), false)...)
		}
		c.takeAny(";", ")", "]", "end")
	}
	return out
}

// name passes a name or a call.
func (f *flow) name(c *cursor) origins {
	start := *c
	parts := c.takeName()
	name := lastOf(parts)
	if c.take(".", "*") {
		parts, name = append(parts, star), star
	}
	f.named[name] = true
	switch isRow := parts[0] == "excluded" || parts[0] == "new"; {
	case c.is("("):
		return f.call(c, name)
	case clockWords[name], f.meaningAt(&start) == nowWord:
		return from(theClock, "")
	case isRow:
		return from(newColumn, append(parts, star)[1])
	case len(parts) == 1 && (sqltext.IsReserved(start.word()) || start.is("interval") || c.is("=>", ":=") || c.tok.Kind == sqltext.String):
		return nil
	case len(parts) == 2 && parts[0] == f.body.name && f.body.arguments[name], len(parts) == 1 && f.body.arguments[name] && f.body.shadows:
		return f.withFields(name, origins{{spring: argumentOf(f.body.name, name)}})
	case len(parts) == 1 && !f.body.arguments[name]:
		return f.withFields(name, from(aName, name))
	case len(parts) == 1, name == star:
		return f.withFields(parts[0], f.fieldOf(parts[0], name))
	}
	return f.fieldOf(parts[0], name)
}

// withFields adds to a variable's own value what code has given to its fields.
func (f *flow) withFields(variable string, o origins) origins {
	if f.filled[variable] != nil {
		o = append(o, strand{spring: fieldsOf(variable)})
	}
	return o
}

// fieldsOf stands for all that code gives to single fields of a variable.
func fieldsOf(variable string) spring { return spring{aName, variable + "."} }

// wholeOf returns what code has given to a variable or to its fields, or nil.
func (f *flow) wholeOf(variable string) (o origins) {
	for _, s := range []spring{{aName, variable}, fieldsOf(variable)} {
		if f.defined[s] != nil {
			o = append(o, strand{spring: s})
		}
	}
	return o
}

// fieldOf returns a column of some table, or a field of a variable, which may have been given a whole row.
func (f *flow) fieldOf(owner, name string) origins {
	if f.body.arguments[owner] {
		return origins{{spring: argumentOf(f.body.name, owner)}, {spring: spring{aName, name}}}
	} else if f.defined[spring{aName, owner}] == nil {
		return from(aName, name)
	}
	return slices.Concat(from(aName, name), from(aName, owner))
}

// call passes the arguments of one.
func (f *flow) call(c *cursor, name string) origins {
	long := cutters[name] && f.hasLongUnit(*c) || name == "floor" && f.countsMinutes(*c)
	if _, builtIn := builtins[name]; !builtIn && !immutable[name] && !keepers[name] && !cutters[name] && !f.own[name] && !sqltext.IsReserved(name) {
		f.calls = true
		f.noteList(*c)
	}
	if f.own[name] && !long && !clocks[name] && !idMaker.MatchString(name) {
		return f.callOwn(c, name)
	}
	inside, _ := c.takeBrackets("(", ")")
	if name == "extract" && inside.next().is("from") {
		inside.advance()
	}
	args := f.read(inside, false)
	switch {
	case clocks[name] && !f.own[name], clockWords[name] && inside.isFullPrecision():
		return from(theClock, "")
	case clocks[name], clockWords[name]:
		return from(theClock, "").via(cut)
	case long, name == "date", ignorers[name]:
		return nil
	case idMaker.MatchString(name):
		return from(newID, "")
	case name == "age":
		return args.via(reduced)
	case keepers[name]:
		return args
	}
	return args.via(cut)
}

// callOwn passes the arguments of one of the database's own functions.
func (f *flow) callOwn(c *cursor, name string) origins {
	f.called[name], f.calls = true, true
	for i, arg := range c.takeList() {
		which := numbered(i + 1)
		if arg.take("variadic"); arg.next().is("=>", ":=") {
			which, arg = variableAt(&arg), *arg.next().next()
		}
		o := f.read(arg, false)
		f.define(argumentOf(name, which), o)
		f.define(argumentOf(name, star), o)
	}
	return from(aResult, name)
}

// noteList takes brackets that may give names to the columns of a query.
func (f *flow) noteList(c cursor) {
	for _, item := range c.takeList() {
		f.listed[nameAlone(item)] = true
	}
}

// hasLongUnit takes the arguments of one of the cutters.
func (f *flow) hasLongUnit(c cursor) bool {
	return slices.ContainsFunc(c.takeList(), func(arg cursor) bool {
		arg.take("interval")
		return isAlone(arg) && f.meaningAt(&arg) == longUnit || arg.next().is("from") && longStep.MatchString(arg.word())
	})
}

// countsMinutes reports whether the argument of floor() divides the seconds of an epoch by sixty or more.
func (f *flow) countsMinutes(c cursor) bool {
	inside, _ := c.takeBrackets("(", ")")
	seconds := inside.takeOperand("/", "+", "-")
	return inside.take("/") && isAlone(inside) && slices.Contains([]meaning{sixtyUp, thousandUp}, f.meaningAt(&inside)) && hasEpoch(seconds) && !seconds.hasAny("*", "/")
}

func hasEpoch(c cursor) bool {
	for ; !c.done(); c.advance() {
		if c.is("epoch") || string(c.text()) == "'epoch'" {
			return true
		}
	}
	return false
}
