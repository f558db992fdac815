package sqltext

import (
	"bytes"
	"strconv"
	"strings"
	"sync/atomic"
)

// A driver that writes its values into the statement spells each in its own way: 5, 'a'::uuid, NULL, DEFAULT.
// Twenty nullable columns so give a million texts. But a NULL means the same under any type and casts, and DEFAULT
// often stands for a constant. These blanks are therefore spelled as other rows have spelled a value in that place.

// place is a lifted literal, or a DEFAULT in the row.
type place struct {
	span                  // in Text: the parameter, with its casts if it is whole
	whole, isDefault bool // whole says that nothing else is given to the column
}

// spelling is how a whole value is written.
type spelling struct {
	typ       uint32
	casts     string
	confirmed atomic.Bool
}

// nullSpelling gives way to any other.
var nullSpelling spelling

// Outline holds the spellings of the statements that have one AppendOutline. It is safe for concurrent use.
type Outline struct{ places []knownPlace }

type knownPlace struct {
	spelling    atomic.Pointer[spelling]
	keepDefault atomic.Bool
}

// HasBlanks reports whether a column is given just NULL or DEFAULT.
func (l *Lifted) HasBlanks() bool { return l.blanks }

// AppendOutline appends bytes that are equal for statements that differ only in the spelling of whole values.
func (l *Lifted) AppendOutline(dst []byte) []byte {
	copied := 0
	for _, p := range l.places {
		dst, copied = append(append(dst, l.Text[copied:p.start]...), 0), p.end
		if p.whole {
			dst = append(dst, 0)
		}
	}
	return append(dst, l.Text[copied:]...)
}

// NewOutline returns an Outline for l that knows no spellings.
func (l *Lifted) NewOutline() *Outline { return &Outline{make([]knownPlace, len(l.places))} }

// castsAt returns what follows the parameter in a place.
func (l *Lifted) castsAt(p place) []byte { return bytes.TrimLeft(p.of(l.Text), "$0123456789") }

// FillBlanks rewrites l's blanks with o's spellings, and teaches o those of its other values.
// A DEFAULT that it replaces becomes a Literal that has Default set.
func (l *Lifted) FillBlanks(o *Outline) {
	text, literals, rest, copied := l.spareText[:0], l.spareLiterals[:0], l.Literals, 0
	for i := range l.places {
		p, known := &l.places[i], &o.places[i]
		var lit Literal
		var casts []byte
		if !p.isDefault {
			lit, rest, casts = rest[0], rest[1:], l.castsAt(*p)
		}
		blank, s := p.whole && lit.Value == nil && len(casts) == 0, known.spelling.Load()
		switch {
		case p.whole && !blank && (s == nil || s == &nullSpelling):
			known.spelling.CompareAndSwap(s, &spelling{typ: lit.Type, casts: string(casts)})
		case blank && s == nil && !p.isDefault:
			known.spelling.CompareAndSwap(nil, &nullSpelling)
		}

		text, copied = append(text, l.Text[copied:p.start]...), p.end
		p.start = len(text)
		if p.isDefault && (s == nil || known.keepDefault.Load()) {
			text = append(text, "default"...)
			p.end = len(text)
			continue
		}
		text = append(strconv.AppendInt(append(text, '$'), int64(l.Params+len(literals)+1), 10), casts...)
		if blank && s != nil {
			text, lit.Type = append(text, s.casts...), s.typ
		}
		if p.isDefault {
			lit.Default, p.isDefault = i+1, false
		}
		literals, p.end = append(literals, lit), len(text)
	}
	l.spareText, l.Text = l.Text, append(text, l.Text[copied:]...)
	l.spareLiterals, l.Literals = l.Literals, literals
}

// KeepDefault has FillBlanks leave the DEFAULT that became lit as it is from now on.
func (o *Outline) KeepDefault(lit Literal) { o.places[lit.Default-1].keepDefault.Store(true) }

// Confirm records that the spellings in l have proved good.
func (o *Outline) Confirm(l *Lifted) {
	rest := l.Literals
	for i, p := range l.places {
		if p.isDefault {
			continue
		}
		if s := o.places[i].spelling.Load(); s != nil && !s.confirmed.Load() && s != &nullSpelling && s.typ == rest[0].Type && s.casts == string(l.castsAt(p)) {
			s.confirmed.Store(true)
		}
		rest = rest[1:]
	}
}

// Doubt forgets the spellings that have not been confirmed.
func (o *Outline) Doubt() {
	for i := range o.places {
		if s := o.places[i].spelling.Load(); s != nil && !s.confirmed.Load() {
			o.places[i].spelling.CompareAndSwap(s, nil)
		}
	}
}

// ConstantOf returns the value of an expression, as the server prints it, that is one literal under at most one cast without modifiers.
func ConstantOf(sql string) (value []byte, ok bool) {
	var l Lifted
	if strings.Contains(sql, `\`) || l.Lift([]byte("insert into t values("+sql+")"), Dialect{StandardStrings: true, UTF8: true}, false) != nil {
		return nil, false // a backslash is printed in two ways
	}
	if len(l.Literals) != 1 || len(l.places) != 1 || !l.places[0].whole {
		return nil, false
	}
	casts := l.castsAt(l.places[0])
	return l.Literals[0].Value, bytes.Count(casts, []byte("::")) <= 1 && !bytes.Contains(casts, []byte("(")) && !strings.HasPrefix(sql, "ARRAY")
}
