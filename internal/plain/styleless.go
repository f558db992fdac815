package plain

import (
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// A plan holds a time zone or a style only in a constant that was read or folded under it, and only times and intervals are.
// A constant comes from a string, from a parsed definition, or from an immutable call on other constants. These whitelists
// show that none of the three gives a first time, so that none can follow. All else has the trait HoldsStyle.
// See journal/triggers-for-all-zones.md.

var (
	// styledString matches whatever could be read as a time or an interval, or as a JSON path that makes one.
	styledString = regexp.MustCompile(`(?i)[\d(]|(^|[^a-z])(epoch|infinity|now|today|tomorrow|yesterday|allballs)([^a-z]|$)`)

	// unquoted drops what arrays, ranges and rows do, even within a word.
	unquoted = strings.NewReplacer(`"`, "", `\`, "")

	// stylelessTypes are the further ones, beside most that are catalog.Timeless: oid, tsvector, tsquery, regconfig, regclass and void.
	stylelessTypes = []uint32{pgtype.OIDOID, pgtype.TSVectorOID, 3615, 3734, 2205, voidOID}

	// needTimes are built-in functions whose every immutable overload takes a time or an interval.
	needTimes = []string{"date_trunc", "date_bin", "timezone", "date", "timestamp", "timestamptz"}
)

func isStyleless(oid uint32) bool {
	return catalog.Timeless(oid) && oid != pgtype.IntervalOID || slices.Contains(stylelessTypes, oid)
}

// spellsNoTime reports whether no string in a body can become a time. The message of a RAISE is no part of any plan.
func spellsNoTime(source string) bool {
	for c := newCursor([]byte(source), standard); !c.done(); c.advance() {
		if ahead := c; ahead.take("raise") {
			if ahead.takeAny("debug", "log", "info", "notice", "warning", "exception") && ahead.tok.Kind == sqltext.String {
				c = ahead
				continue
			}
		}
		name, _ := c.lexer.Ident(c.tok)
		if text, known := stringAt(&c); c.tok.Kind == sqltext.String && (!known || styledString.MatchString(text) || styledString.MatchString(unquoted.Replace(text))) || name == "jsonpath" || c.invalid {
			return false
		}
	}
	return true
}

// bringsNoTime reports the same of a piece of a parsed definition.
func bringsNoTime(n *catalog.Node) bool {
	switch n.Word {
	case "CONST":
		return n.Get("constisnull").Word == "true" || isStyleless(n.Get("consttype").Number())
	case "COERCEVIAIO":
		return isStyleless(n.Get("resulttype").Number())
	}
	return true
}

// foldsNoTime reports whether a call is never folded, or gives a time only if it is given one.
func (c Call) foldsNoTime() bool {
	return c.Volatility != catalog.Immutable || c.BuiltIn && (isStyleless(c.Result) || datatypeOf(c.Result) == polymorphicType || slices.Contains(needTimes, c.Name))
}
