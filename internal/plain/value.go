package plain

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// A text that is known in part has holes. Each is a character from Unicode's private area, which the lexer takes for a letter.
const (
	wordHole    = "\ue000" // some letters, digits and underscores
	numberHole  = "\ue001" // a number, perhaps with a sign, or a truth value
	inertHole   = "\ue002" // no quote, backslash, dollar or percent sign, as in a date
	identHole   = "\ue003" // first in double quotes: the server has quoted this name, if it needs that
	literalHole = "\ue004" // alone in single quotes: the server has quoted this value, or written NULL
	anyText     = "\ue005"

	// Between these stand items, of which any number follow in any order.
	repeatOpen  = "\ue006"
	repeatNext  = "\ue007"
	repeatClose = "\ue008"

	holePrefix = "\xee\x80" // of all those in UTF-8
)

func hasHole(text string) bool { return strings.Contains(text, holePrefix) }

// value is all that an expression may yield, as text.
type value struct {
	alts    []string // sorted. Of an array: its elements. Of a row: the places that may have given it its type
	null    bool     // it may be NULL
	array   bool
	row     bool
	items   []string // an array's elements from index 0, if they are known. Of a table's OID: how it may be printed
	payload *payload // what a variable's value would be as one, if that is known
}

// Limits past which a value is not known.
const (
	maxAlts      = 512
	maxParts     = 512
	maxValueSize = 256 << 10
)

var (
	unknown  = value{alts: []string{anyText}, null: true}
	null     = value{null: true}
	number   = value{alts: []string{numberHole}, null: true}
	inert    = value{alts: []string{inertHole}, null: true}
	someWord = value{alts: []string{wordHole}, null: true}
	someRow  = value{alts: unknown.alts, null: true, row: true}

	standard = sqltext.Dialect{StandardStrings: true, UTF8: true}
)

// rowFrom returns a row whose type is fixed by the query at some place in a body.
func rowFrom(place int) value {
	return value{alts: []string{strconv.Itoa(place)}, null: true, row: true}
}

func texts(alts ...string) value {
	v := value{alts: slices.Compact(slices.Sorted(slices.Values(alts)))}
	if len(v.alts) > maxAlts || v.size() > maxValueSize || slices.Contains(v.alts, anyText) {
		return unknown
	}
	return v
}

func (v value) size() (size int) {
	for _, alt := range v.alts {
		size += len(alt)
	}
	return size
}

// constant returns the value of a text from outside, which must not pass for a hole.
func constant(text string, d sqltext.Dialect) value {
	if hasHole(text) || !d.UTF8 && !sqltext.IsASCII([]byte(text)) {
		return unknown
	}
	return texts(text)
}

// constant returns v's text if there is but one.
func (v value) constant() (string, bool) {
	if len(v.alts) != 1 || v.array || v.row || hasHole(v.alts[0]) {
		return "", false
	}
	return v.alts[0], true
}

func (v value) isNull() bool { return v.null && len(v.alts) == 0 && !v.array && !v.row }

func (v value) isUnknown() bool { return !v.array && slices.Equal(v.alts, unknown.alts) }

func (v value) equal(w value) bool {
	return v.null == w.null && v.array == w.array && v.row == w.row && slices.Equal(v.alts, w.alts) && slices.Equal(v.items, w.items) &&
		v.payload.equal(w.payload)
}

func (v value) orNull(maybe bool) value {
	v.null = v.null || maybe
	return v
}

// or returns what either may yield.
func (v value) or(w value) value {
	switch {
	case v.equal(w):
		return v
	case v.isNull():
		return w.orNull(true).carrying(nil)
	case w.isNull():
		return v.orNull(true).carrying(nil)
	case v.array != w.array, v.row != w.row:
		return unknown
	}
	both := texts(slices.Concat(v.alts, w.alts)...).orNull(v.null || w.null)
	both.array, both.row = v.array, v.row && w.row
	return both
}

// scalar returns v as a text. That of an array is not known.
func (v value) scalar() value {
	if v.array || v.row {
		return unknown
	}
	return v
}

// orText puts a text in the place of NULL.
func (v value) orText(text string) value {
	if v = v.scalar(); !v.null || v.isUnknown() {
		return value{alts: v.alts}
	}
	return value{alts: texts(append(slices.Clone(v.alts), text)...).alts}
}

// elements returns what an array may hold.
func (v value) elements() value {
	if !v.array && !v.isNull() {
		return unknown
	}
	return value{alts: v.alts, null: true}
}

func arrayOf(elements value) value {
	return value{alts: elements.scalar().alts, null: true, array: true}
}

// each changes each of v's texts.
func (v value) each(change func(string) string) value {
	v = v.scalar()
	alts := make([]string, len(v.alts))
	for i, alt := range v.alts {
		alts[i] = change(alt)
	}
	return texts(alts...).orNull(v.null)
}

// concat joins texts as || does.
func concat(parts ...value) value {
	if len(parts) > maxParts {
		return unknown
	}
	whole := texts("")
	for _, part := range parts {
		if part = part.scalar(); len(whole.alts)*len(part.alts) > maxAlts || whole.size()*len(part.alts)+part.size()*len(whole.alts) > maxValueSize {
			return unknown
		}
		var alts []string
		for _, a := range whole.alts {
			for _, b := range part.alts {
				alts = append(alts, a+b)
			}
		}
		whole = texts(alts...).orNull(whole.null || part.null)
	}
	return whole
}

// repeated returns v followed by any number of items.
func (v value) repeated(items value) value {
	if items = items.scalar(); slices.ContainsFunc(items.alts, func(item string) bool { return strings.Contains(item, repeatOpen) }) ||
		items.size()*len(v.alts) > maxValueSize {
		return unknown
	}
	return v.each(func(text string) string {
		all := items.alts
		if rest, ends := strings.CutSuffix(text, repeatClose); ends {
			open := strings.LastIndex(rest, repeatOpen)
			text, all = rest[:open], texts(append(strings.Split(rest[open+len(repeatOpen):], repeatNext), all...)...).alts
		}
		return text + repeatOpen + strings.Join(all, repeatNext) + repeatClose
	}).orNull(items.null)
}

// joined returns one or more items with a separator between them.
func joined(items, separator value) value {
	return items.repeated(concat(separator.orText(""), items)).orNull(true)
}

var (
	bareName  = regexp.MustCompile(`^[a-z_][a-z0-9_]*$`)
	namePiece = regexp.MustCompile(`^[\w` + wordHole + numberHole + inertHole + anyText + `]+$`)
)

func quoteIdent(v value) value {
	return v.each(func(name string) string {
		switch {
		case bareName.MatchString(name) && !sqltext.IsKeyword(name):
			return name
		case !hasHole(name):
			return `"` + strings.ReplaceAll(name, `"`, `""`) + `"`
		case !namePiece.MatchString(name):
			name = anyText
		}
		return `"` + identHole + strings.ReplaceAll(name, anyText, wordHole) + `"`
	})
}

const quotedHole = "'" + literalHole + "'"

func quoteLiteral(v value) value {
	return v.each(func(text string) string {
		if hasHole(text) {
			return quotedHole
		}
		quoted := "'" + strings.ReplaceAll(text, "'", "''") + "'"
		if strings.Contains(text, `\`) {
			return "E" + strings.ReplaceAll(quoted, `\`, `\\`)
		}
		return quoted
	})
}

func quoteNullable(v value) value {
	if v = quoteLiteral(v); slices.Contains(v.alts, quotedHole) {
		return value{alts: v.alts}
	}
	return v.orText("NULL")
}
