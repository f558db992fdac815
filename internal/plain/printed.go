package plain

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
)

// A backend puts a SQL function's body into an index or a domain's check, and computes its constant parts once. If one is the text
// of a float or the like, it has the first client's settings. catalog.FoldsSetting finds that in a tree. A body in a string has none,
// so it counts unless it has no source of such a value: no such type, and only calls and operators that give none.

// alikeOperators give such a value only if they are given one.
var alikeOperators = []string{"=", "<>", "!=", "<", "<=", ">", ">=", "+", "-", "*", "/", "%", "||", "->", "->>", "#>", "#>>", "?", "@>", "<@", "&&",
	"~", "~*", "!~", "!~*", "~~", "~~*", "!~~", "!~~*"}

func mayGivePrinted(operator string) bool { return !slices.Contains(alikeOperators, operator) }

// floatWords spell types that have other names in the catalog.
var floatWords = []string{"real", "float", "double", "precision"}

// isPrinted reports whether o's name may stand for such a type.
func (o *object) isPrinted() bool { return o.printed || slices.Contains(floatWords, o.key.Name) }

// mayGivePrinted reports whether a call by o's name may make such a value. A string prefers text to a type such as bytea.
func (o *object) mayGivePrinted() bool {
	gives := func(f *function) bool {
		return !catalog.IsPrintedAlike(f.Result) && datatypeOf(f.Result) != polymorphicType
	}
	preferred := func(f *function) bool { return f.BuiltIn && !gives(f) && len(f.Types) > 0 && f.Types[0] == textOID }
	return slices.ContainsFunc(o.functions, gives) && !slices.ContainsFunc(o.functions, preferred)
}
