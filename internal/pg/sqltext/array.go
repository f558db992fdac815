package sqltext

import "bytes"

// arrayTypes gives the type of ARRAY[..] for the type of its elements.
var arrayTypes = map[uint32]uint32{
	oidUnknown: oidTextArray, oidBool: oidBoolArray,
	oidInt4: oidInt4Array, oidInt8: oidInt8Array, oidNumeric: oidNumericArray,
}

// elements describes the constants of an ARRAY[..].
type elements struct {
	text   []byte // the array's text input form
	typ    uint32 // their common type
	mixed  bool   // they are numbers of several types
	cast   cursor // on the type to which each is cast
	castTo []byte // that type as written; nil if there is none
}

// array lifts an ARRAY[constants] that is a column's whole value, but for casts, as one literal, so that
// arrays of every length have one shape. It reports false, having passed nothing, for any other array;
// the elements of those are lifted one by one.
func (w *lifter) array() bool {
	before, valuesBefore := w.cursor, len(w.values)
	if w.accept("array", "[") {
		if e, ok := w.elements(); ok && w.liftArray(e) {
			return true
		}
	}
	if w.err == nil {
		w.cursor, w.values = before, w.values[:valuesBefore]
	}
	return false
}

func (w *lifter) liftArray(e elements) bool {
	// A cast outside applies to each element as it was written, not to the array's common type.
	ahead := w.cursor
	cast := ahead.accept("::")
	if cast {
		if t, ok := ahead.skipType(); !ok || !t.array || e.mixed {
			return false
		}
	} else if !w.atValueEnd() || string(e.text) == "{}" {
		return false
	}
	lit := Literal{Type: arrayTypes[e.typ], Value: e.text}
	if e.typ == oidUnknown && (cast || e.castTo != nil) {
		lit.Type = oidUnknown
	}
	w.lift(lit)
	if e.castTo != nil {
		w.castTo(e.cast, e.cast.tok.Start+len(e.castTo))
		w.out.Text = append(w.out.Text, "[]"...)
	}
	return true
}

// elements passes the constants of an array and its closing bracket.
func (w *lifter) elements() (e elements, ok bool) {
	start := len(w.values)
	w.values = append(w.values, '{')
	for first := true; !w.accept("]"); first = false {
		if !first && !w.accept(",") {
			return e, false
		}
		end := len(w.values)
		lit, ok := w.constant()
		// A NULL is left out because its text form depends on array_nulls.
		if !ok || lit.Value == nil || !e.addType(lit.Type, first) || !w.elementCast(&e, first) {
			return e, false
		}
		// The element's own bytes may lie just past end; write after them, then close the gap.
		written := len(w.values)
		w.values = appendElement(w.values, lit, first)
		w.values = append(w.values[:end], w.values[written:]...)
	}
	w.values = append(w.values, '}')
	e.text = w.valuesFrom(start)
	return e, true
}

// addType widens the common type, and reports false if there is none that the text form could stand for.
func (e *elements) addType(typ uint32, first bool) bool {
	switch {
	case first || typ == e.typ:
		e.typ = typ
		return typ != oidBit
	case !isNumberType(typ) || !isNumberType(e.typ):
		return false
	case typ == oidNumeric || e.typ == oidInt4:
		e.typ = typ
	}
	e.mixed = true
	return true
}

func isNumberType(typ uint32) bool { return typ == oidInt4 || typ == oidInt8 || typ == oidNumeric }

// elementCast passes a string's cast, and reports whether it is the same as that of the other elements.
func (w *lifter) elementCast(e *elements, first bool) bool {
	var castTo []byte
	if e.typ == oidUnknown && w.accept("::") {
		e.cast = w.cursor
		if !w.skipSimpleType() {
			return false
		}
		castTo = w.lex.sql[e.cast.tok.Start:w.prevEnd]
	}
	same := first || bytes.Equal(castTo, e.castTo)
	e.castTo = castTo
	return same
}

// appendElement always quotes strings. If the element type's delimiter is not a comma, as for box, the text is
// then malformed and not misread, and the row runs alone.
func appendElement(dst []byte, lit Literal, first bool) []byte {
	if !first {
		dst = append(dst, ',')
	}
	if lit.Type != oidUnknown {
		return append(dst, lit.Value...)
	}
	dst = append(dst, '"')
	for _, c := range lit.Value {
		if c == '"' || c == '\\' {
			dst = append(dst, '\\')
		}
		dst = append(dst, c)
	}
	return append(dst, '"')
}
