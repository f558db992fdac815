package plain

import (
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// A backend puts the body of a simple SQL function in its place in an index's expression or predicate, once for all its
// clients. No plan is made for that function, so it is not counted as code that runs.

// isPartOfIndex reports whether a call is such a one, or the one by which ON CONFLICT names its index.
func (w *walk) isPartOfIndex(f *function, args []argument) bool {
	other := func(a argument) bool { return !a.infers && (!a.column || w.under&caching == 0) }
	return w.work == nil && len(args) > 0 && len(args) == len(f.Types) && !slices.ContainsFunc(args, other) && !w.vouches(f) && w.isInlined(f)
}

// isInlined is a whitelist of functions that the planner replaces by their one expression, given columns.
func (w *walk) isInlined(f *function) bool {
	if f.Language != "sql" || f.body == nil || f.Volatility != catalog.Immutable || f.Strict || f.Definer != "" || len(f.Settings) > 0 ||
		slices.ContainsFunc(f.Types, catalog.IsTime) || !catalog.Timeless(f.Result) || strings.Contains(f.Source, `\`) {
		return false
	}
	text := newCursor([]byte(f.Source), standard)
	c := text.takeStatement()
	if !text.done() || !c.take("select") {
		return false
	}
	for ; !c.done(); c.advance() {
		switch {
		case isLiteral(c.tok), c.tok.Kind == sqltext.Param, c.is(inlinedTokens...):
		case c.atName() && c.next().is("("):
			if !w.onlyComputes(variableAt(&c)) {
				return false
			}
		case !c.atName() || !slices.Contains(f.Names, variableAt(&c)):
			return false
		}
	}
	return true
}

var inlinedTokens = strings.Fields("case when then else end and or not in is null true false coalesce ( ) , = <> < > <= >= + - * / &")

// onlyComputes reports whether each function of a name is built in and immutable, and gives one value for one row.
func (w *walk) onlyComputes(name string) bool {
	o := w.find(catalog.ByName("", name))
	other := func(f *function) bool { return !f.BuiltIn || f.Volatility != catalog.Immutable || f.Sort != "f" }
	return o != nil && !o.own && len(o.functions) > 0 && !slices.ContainsFunc(o.functions, other)
}
