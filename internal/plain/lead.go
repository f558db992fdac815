package plain

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// LeadingCustoms has an entry for each of the first commands of a text that only begin a transaction or make settings. It is
// the custom settings which that command has made if it succeeds, and has not made if it fails. None of those commands reads one.
// v is the verdict on the text with these parameters.
func (st *Statement) LeadingCustoms(v *Verdict, params [][]byte) (made [][]string) {
	nulls := slices.ContainsFunc(params, func(p []byte) bool { return p == nil }) // a strict function would not run
	for c := newCursor(st.sql, st.dialect); !c.done() && len(made) < maxNames; {
		command := c.takeStatement()
		names, ok := customsMadeBy(command)
		if !ok && !nulls {
			names = v.calledAlone(command).onlyMakes()
		}
		if !ok && names == nil {
			break
		}
		made = append(made, names)
	}
	return made
}

func customsMadeBy(c cursor) (names []string, ok bool) {
	switch {
	case c.takeAny("begin", "start"):
		return nil, true
	case c.take("set"):
		if !c.next().is(".") {
			c.takeAny("local", "session")
		}
		if name := settingName(&c); settings.IsCustom(name) && c.is("=", "to") {
			return []string{name}, true
		}
		return nil, !c.is("from")
	case c.take("select"):
		all := setConfigs(c, nil)
		for _, name := range all {
			if names = append(names, name); !settings.IsCustom(name) {
				names = nil // it may fail when those have been made
			}
		}
		return names, all != nil
	}
	return nil, false
}

// setConfigs returns the names in a select list that has only calls of set_config on constants, parameters and the given
// variables. A name that is no constant is empty.
func setConfigs(c cursor, variables []string) (names []string) {
	for more := true; more; more = c.take(",") {
		if c.take("pg_catalog", "."); !c.take("set_config") {
			return nil
		}
		name := ""
		if first := c.next().tok; first.Kind == sqltext.String {
			name, _ = c.lexer.StringValue(first)
		}
		if names = append(names, settings.FoldName(name)); !c.takeSimpleArguments(variables) {
			return nil
		}
	}
	if !c.done() {
		return nil
	}
	return names
}

// takeSimpleArguments passes the rest of a call and its label, if it has only constants but NULL, parameters and the given variables.
func (c *cursor) takeSimpleArguments(variables []string) bool {
	for more := c.take("("); more; more = c.take(",") {
		if !isLiteral(c.tok) && c.tok.Kind != sqltext.Param && !c.is("true", "false") && (c.word() == "" || !slices.Contains(variables, c.word())) {
			return false
		}
		c.advance()
		c.take("::", "text")
	}
	closed := c.take(")")
	if c.take("as") {
		c.advance()
	}
	return closed
}

// calledAlone returns the one function that a command can call, if it does nothing else.
func (v *Verdict) calledAlone(c cursor) *function {
	if !c.take("select") {
		return nil
	}
	name := c.takeName()
	if name == nil || !c.takeSimpleArguments(nil) || !c.done() {
		return nil
	}
	for _, o := range v.objects {
		if o.key == keyOf(name) && !o.many && o.namesakes == 0 && len(o.functions) == 1 {
			return o.functions[0]
		}
	}
	return nil
}

// onlyMakes returns the custom settings that a function makes, if it does nothing else. f may be nil.
func (f *function) onlyMakes() (names []string) {
	if f == nil || f.Volatility != catalog.Volatile || len(f.defaults)+len(f.Settings) > 0 || slices.ContainsFunc(f.Types, isOwn) || isOwn(f.Result) {
		return nil
	}
	c, verb := newCursor([]byte(f.Source), standard), "select"
	if f.Language == "plpgsql" && c.take("begin") {
		verb = "perform"
	} else if f.Language != "sql" {
		return nil
	}
	for c.take(verb) {
		made := setConfigs(c.takeStatement(), f.Names)
		if made == nil || slices.ContainsFunc(made, func(name string) bool { return !settings.IsCustom(name) }) {
			return nil
		}
		names = append(names, made...)
	}
	if !c.done() && !c.is("end") {
		return nil
	}
	return names
}
