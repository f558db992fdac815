package sqltext

import "strings"

// valueFunctions maps the functions that SQL writes without parentheses to the names they are reported under.
var valueFunctions = map[string]string{
	"current_date": "now", "current_time": "now", "current_timestamp": "now", "localtime": "now", "localtimestamp": "now",
	"current_user": "current_user", "current_role": "current_user", "user": "current_user",
	"session_user": "session_user", "current_schema": "current_schema", "current_catalog": "current_database",
}

// valueFunction parses CURRENT_TIMESTAMP or one of its kind, if one comes next.
func (p *parser) valueFunction() bool {
	name, ok := valueFunctions[strings.ToLower(string(p.text()))]
	if !ok || p.atCall() {
		return false
	}
	takesPrecision := name == "now" && !p.is("current_date")
	p.builtin(name)
	p.next()
	if takesPrecision {
		if _, ok := p.skipModifiers(1); !ok {
			p.unexpected()
		}
	}
	return true
}

// extractSource parses the field and the source of EXTRACT(field FROM source).
func (p *parser) extractSource() *term {
	if !p.isIntervalField() && !p.isAny("epoch", "milliseconds", "microseconds", "week", "quarter", "dow", "doy", "isodow", "isoyear") {
		p.unexpected()
	}
	p.next()
	p.builtin("extract")
	p.expect("from")
	return p.expression()
}

// atCall reports whether an ordinary function call comes next.
func (p *parser) atCall() bool {
	ahead := p.peek()
	if ahead.accept(".") && ahead.isName() {
		ahead.next()
		return p.isColumnName() && ahead.isByte('(')
	}
	return p.isTypeOrFuncName() && !p.is("operator") && ahead.isByte('(')
}

func (p *parser) functionName() Name {
	if !p.atCall() {
		p.unexpected()
	}
	name := Name{Name: p.label()}
	if p.accept(".") {
		name = Name{name.Name, p.label()}
	}
	return name
}

// call parses a call of an ordinary function.
func (p *parser) call() *term {
	start := p.tok.Start
	name := p.functionName()
	p.expr.Funcs = append(p.expr.Funcs, name)
	p.expect("(")
	var arguments []*term
	sequence := ""
	switch {
	case name.Name == "nextval":
		sequence = p.nameArgument(name)
		p.expr.Sequences = append(p.expr.Sequences, sequence)
		_ = p.accept("::", "regclass") || p.accept("::", "pg_catalog", ".", "regclass")
	case name.Name == "current_setting":
		if !IsClientsSetting(p.nameArgument(name)) {
			p.refuse(hintParameter, "current_setting reads a built-in setting")
		}
		p.accept("::", "text")
		if p.accept(",") {
			arguments = append(arguments, p.expression())
		}
	case !p.isByte(')'):
		arguments = p.expressions()
	}
	t := p.enclosed(start, p.term(computed, start, arguments...))
	if t.isCall = true; name.Schema == "" || name.Schema == "pg_catalog" {
		t.nextval = sequence
	}
	return t
}

// nameArgument parses the string that names a sequence or a setting.
func (p *parser) nameArgument(function Name) string {
	name, ok := p.lex.StringValue(p.tok)
	if !ok || p.tok.Kind != String || name == "" {
		p.refuse("Write the name there as a string.", "the argument of %s is not a plain string", function.Name)
	}
	p.next()
	return name
}

// IsClientsSetting reports whether a flush has the client's value of a setting. Built-in ones may differ there, as
// application_name does, and the node's own hold other clients' values.
func IsClientsSetting(name string) bool {
	prefix, _, custom := strings.Cut(name, ".")
	return custom && !strings.EqualFold(prefix, "pgcarpool")
}
