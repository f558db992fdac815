package flush

import (
	"slices"
	"strings"
	"unique"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
	"github.com/pgcarpool/pgcarpool/internal/merge/value"
	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// Rows of clients with different time zones and styles share a flush. Each statement runs under the Style of its rows, and is
// prepared under that alone, since a plan may hold it. Rows of unlike styles share a statement only where a whitelist shows that
// it reads none (plan/style.go), or only as each row passes (plan/follows.go).
// No constraint is left for the commit. Guards may run under any style, since a wrong one changes no answer.
// See journal/one-flush-for-all-zones.md.

// Style is a value for each of styleNames. The zero Style stands for whatever a backend has.
type Style struct {
	values unique.Handle[[len(styleNames)]string]
}

var styleNames = [...]string{"TimeZone", "DateStyle", "IntervalStyle"}

// Neutral is the Style under which forms are studied. Constants that are printed under it read alike under any other.
var Neutral = Style{unique.Make([...]string{"UTC", "ISO, MDY", "postgres"})}

// StyleOf returns the Style among some settings, or zero if they lack a part of it.
func StyleOf(set settings.Set) Style {
	var values [len(styleNames)]string
	for i, name := range styleNames {
		if values[i], _ = set.Get(name); values[i] == "" {
			return Style{}
		}
	}
	return Style{unique.Make(values)}
}

// Over returns some settings with s in place of their own.
func (s Style) Over(set settings.Set) settings.Set {
	for _, name := range styleNames {
		set = set.With(name, s.value(name))
	}
	return set
}

// SharesPlans reports whether plans that were made under Neutral hold under s. The node writes times only as ISO does.
func (s Style) SharesPlans() bool { return strings.HasPrefix(s.value("DateStyle"), "ISO") }

// value returns "" for a setting that is not part of s.
func (s Style) value(name string) string {
	if i := slices.Index(styleNames[:], name); i >= 0 && s != (Style{}) {
		return s.values.Value()[i]
	}
	return ""
}

func (s Style) zone() string { return s.value("TimeZone") }

// Zone returns its zone, with no offsets.
func (s Style) Zone() value.Zone { return value.Zone{Name: s.zone()} }

func (s Style) compare(other Style) int {
	for i := 0; s != other && i < len(styleNames); i++ {
		if c := strings.Compare(s.value(styleNames[i]), other.value(styleNames[i])); c != 0 {
			return c
		}
	}
	return 0
}

// styleIn returns the Style that the row needs in an encoding, or zero if any will do.
func (r *Row) styleIn(e Encoding) Style {
	p := r.Form.Shape.Plan
	serverReplies := e == Own || r.Form.list != noList
	if p.StoresAlike && (e == Copy || p.ComputesAlike && !r.readsStyle && (r.Form.writesAlike || !serverReplies)) {
		return Style{}
	}
	return r.Style
}

// StyleApart returns the Style of a row that goes much better among its like, or zero. Upserts go in the order of their keys, so
// each change of style would end a statement that cannot follow it, as one that folds hot keys. And a guard would look for a key under the wrong style.
func (r *Row) StyleApart(hot bool) Style {
	p := r.Form.Shape.Plan
	if r.keyReadsStyle || p.Conflict == plan.DoUpdate && !p.OwnOnly && (!r.Form.followsStyle || hot && p.Fold != nil) {
		return r.styleIn(Arrays)
	}
	return Style{}
}

var setStyle = Statement{
	SQL: `SELECT WHERE pg_catalog.concat(pg_catalog.set_config('TimeZone', $1, true),
  pg_catalog.set_config('DateStyle', $2, true), pg_catalog.set_config('IntervalStyle', $3, true)) IS NULL`,
	Params: []uint32{pgtype.TextOID, pgtype.TextOID, pgtype.TextOID}, light: true,
}

// enter gives the following statements of a transaction a Style. Zero is the transaction's usual one.
func (p *program) enter(s Style, at step) {
	if s == (Style{}) {
		s = p.usualStyle
	}
	if s != p.style {
		p.query(&setStyle, at, orLogins(s.value("TimeZone")), orLogins(s.value("DateStyle")), orLogins(s.value("IntervalStyle")))
		p.style = s
	}
}

// enterFor is enter for a range of rows, which have a statement in an encoding. They fail if the server refuses their Style.
func (p *program) enterFor(first, end int, e Encoding) {
	style := p.rows[first].styleIn(e)
	if e == Arrays && mixesStyles(p.rows[first:end]) { // so that one copy of its statement serves
		style = Style{}
	}
	p.enter(style, step{role: forRows, first: first, end: end, encoding: e})
}

// followsStyle reports whether the row may share its statement with any other of its shape that does.
func (r *Row) followsStyle() bool {
	return r.encoding == Arrays && !r.folded && r.Form.followsStyle && r.Style != Style{}
}

// mixesStyles reports whether the rows of a piece over arrays need several.
func mixesStyles(rows []*Row) bool {
	return slices.ContainsFunc(rows, func(r *Row) bool { return r.styleIn(Arrays) != rows[0].styleIn(Arrays) })
}

// appendStyles appends the arrays of a Variant's Styles. Their statement leaves the transaction in the last.
func (p *program) appendStyles(dst []byte, rows []*Row) []byte {
	before := p.style
	for _, name := range styleNames {
		var mark int
		dst, mark = value.BeginArray(dst, pgtype.TextOID)
		p.style = before
		for _, r := range rows {
			var text []byte
			if s := r.styleIn(Arrays); s != p.style && s != (Style{}) {
				if s.value(name) != p.style.value(name) {
					text = []byte(s.value(name))
				}
				p.style = s
			}
			dst = wire.AppendValue(dst, text)
		}
		dst = value.EndArray(dst, mark, len(rows))
	}
	return dst
}

// enterCommonStyle makes a Style the usual one if all rows have it, and some need it. Their guards then have it too.
func (p *program) enterCommonStyle() {
	needed := false
	for _, r := range p.rows {
		if r.Style != p.rows[0].Style {
			return
		}
		needed = needed || r.styleIn(r.encoding) != Style{}
	}
	if needed {
		p.enterUsualStyle(p.rows[0].Style)
	}
}

func (p *program) enterUsualStyle(s Style) {
	if s == (Style{}) {
		return
	}
	for _, name := range styleNames {
		if s.value(name) != p.style.value(name) {
			p.set(name, []byte(s.value(name)))
		}
	}
	p.style, p.usualStyle = s, s
}

// leaveStyle follows the end of a transaction.
func (p *program) leaveStyle() { p.style, p.usualStyle = p.backend.style, p.backend.style }

// styled names the copy of a statement for one Style.
type styled struct {
	original *Statement
	style    Style
}

// underStyle returns the statement to prepare and bind under the present Style. Only a table's own can hold one, and its check does not.
func (p *program) underStyle(s *Statement) *Statement {
	if p.style == Neutral || p.style == (Style{}) || s.table == nil || s == &s.table.check {
		return s
	}
	key := styled{s, p.style}
	own := p.backend.styled[key]
	if own == nil {
		own = new(*s)
		own.styled, p.backend.styled[key] = key, own
	}
	return own
}
