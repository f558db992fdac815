package plain

import (
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// LeadingCustoms has an entry for each of the first commands of a text that only begin a transaction or make settings. It is
// the custom settings which that command has made if it succeeds, and has not made if it fails. None of those commands reads one.
func (st *Statement) LeadingCustoms() (made [][]string) {
	for c := newCursor(st.sql, st.dialect); !c.done() && len(made) < maxNames; {
		names, ok := customsMadeBy(c.takeStatement())
		if !ok {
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
		if name := settingName(&c); backend.IsCustom(name) {
			return []string{name}, c.is("=", "to")
		}
		return nil, true
	case c.take("select"):
		calls, ok := c.split(",")
		for _, call := range calls {
			name, simple := simpleSetConfig(call)
			if names, ok = append(names, name), ok && simple; !backend.IsCustom(name) {
				names = nil // it may fail when those have been made
			}
		}
		return names, ok
	}
	return nil, false
}

// simpleSetConfig reports whether c is a call of set_config with constants and parameters. name is empty if it is a parameter.
func simpleSetConfig(c cursor) (name string, ok bool) {
	if c.take("pg_catalog", "."); !c.take("set_config", "(") {
		return "", false
	}
	if c.tok.Kind == sqltext.String {
		name, _ = c.lexer.StringValue(c.tok)
	}
	for _, end := range []string{",", ",", ")"} {
		if !isLiteral(c.tok) && c.tok.Kind != sqltext.Param && !c.is("true", "false", "null") {
			return "", false
		}
		c.advance()
		if c.take("::", "text"); !c.take(end) {
			return "", false
		}
	}
	if c.take("as") {
		c.advance()
	}
	return backend.FoldName(name), c.done()
}
