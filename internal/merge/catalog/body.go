package catalog

import (
	"regexp"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// IMMUTABLE is only a promise: such a function may still read tables, call nextval or send notices. So a user's
// function counts as Pure only if its body can be read, and is one expression that calls nothing but Pure functions.
// The server keeps the result of such a call on constants, so the body must not read a client's custom setting either.

// addBodies adds what the bodies of n's functions mention, and reports whether there are any.
func (a *Ask) addBodies(n *Names) (found bool) {
	for _, f := range n.Functions {
		if e, ok := sqltext.ParseBody(f.Body); ok {
			a.Add(e)
			a.Types, a.Strings, found = append(a.Types, f.Types...), true, true
		}
	}
	return found
}

// Add adds what an expression mentions.
func (a *Ask) Add(e sqltext.Expr) {
	a.Functions = append(a.Functions, e.Funcs...)
	a.Operators = append(a.Operators, e.Operators...)
	a.Sequences = append(a.Sequences, e.Sequences...)
	a.TypeNames = append(a.TypeNames, TypeNames(e)...)
}

// TypeNames lists the types that e may cast to. A cast can be written as a call.
func TypeNames(e sqltext.Expr) (names []string) {
	for _, f := range e.Funcs {
		names = append(names, f.String())
	}
	for _, t := range e.Types {
		names = append(names, t.SQL)
	}
	return names
}

// timelessFunctions are common in such bodies, and neither take nor give a time.
var timelessFunctions = []string{"lower", "upper", "md5", "length", "btrim", "abs", "left", "right", "substr", "replace", "split_part"}

// readBodies sets Transparent and Timed. earlier has the bodies whose names were asked for.
func (n *Names) readBodies(earlier *Names) {
	for i := range n.Functions {
		f := &n.Functions[i]
		e, ok := sqltext.ParseBody(f.Body)
		asked := func(g Function) bool { return g.Body == f.Body && slices.Equal(g.Types, f.Types) }
		qualified := func(ref sqltext.ColumnRef) bool { return ref.Table != "" } // it could be a call
		if !ok || !slices.ContainsFunc(earlier.Functions, asked) || slices.ContainsFunc(e.Columns, qualified) || slices.Contains(e.Operators, "@@") {
			continue
		}
		types := slices.Clone(f.Types)
		for _, t := range e.Types {
			types = append(types, n.TypeNames[t.SQL])
		}
		f.Timed = mayHoldTimes(types) || slices.ContainsFunc(e.Funcs, func(name sqltext.Name) bool { return !slices.Contains(timelessFunctions, name.Name) })
		impure := func(name sqltext.Name) bool { return name.Name == "current_setting" || !n.callsOnlyPure(name.Name) }
		fixesTime := (mayHoldTimes(types) || slices.ContainsFunc(e.Funcs, n.takesTimes)) && mayHaveLocalTime(f.Body)
		f.Transparent = !slices.ContainsFunc(e.Funcs, impure) && !fixesTime
	}
}

func mayHoldTimes(types []uint32) bool {
	return slices.ContainsFunc(types, func(oid uint32) bool { return !slices.Contains(timeless, oid) })
}

// takesTimes reports whether a call could take or give a time.
func (n *Names) takesTimes(name sqltext.Name) bool {
	return !slices.Contains(timelessFunctions, name.Name) &&
		slices.ContainsFunc(n.Functions, func(f Function) bool { return f.Asked == name.Name && mayHoldTimes(f.Types) })
}

// zonelessString matches a string with no digits but those of a format, a plain interval, and a time with its offset.
var zonelessString = regexp.MustCompile(`(?i)^((\D|HH12|HH24)*|\d+ (second|minute|hour|day|week|month|year)s?|\d{4}-\d\d-\d\d[ T][\d:.]+(Z|[+-]\d\d(:\d\d)?))$`)

// mayHaveLocalTime reports whether a string in a body could be a local time. The server reads that when it compiles the body, in the zone of whichever row comes first.
func mayHaveLocalTime(body string) bool {
	lexer := sqltext.NewLexer([]byte(body), sqltext.Dialect{StandardStrings: true, UTF8: true})
	for token := lexer.Next(); token.Kind != sqltext.EOF; token = lexer.Next() {
		if value, ok := lexer.StringValue(token); token.Kind == sqltext.String && (!ok || !zonelessString.MatchString(value)) {
			return true
		}
	}
	return false
}

// callsOnlyPure reports whether a name stands for some function, and only for native ones that are Pure.
func (n *Names) callsOnlyPure(name string) bool {
	return slices.ContainsFunc(n.Functions, func(f Function) bool { return f.Asked == name }) &&
		!slices.ContainsFunc(n.Functions, func(f Function) bool { return f.Asked == name && (!f.Native || f.Effect() != Pure) })
}
