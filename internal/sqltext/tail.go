package sqltext

import "bytes"

// tail copies what follows the row. Its literals stay.
func (w *lifter) tail() {
	assigning := false
	for depth := 0; w.tok.Kind != EOF && !w.isByte(';'); {
		depth += w.nesting()
		if depth == 0 && w.tok.Kind == Word {
			assigning = w.is("set") || assigning && !w.isAny("where", "returning")
		}
		assignmentNext := assigning && depth == 0 && (w.isByte(',') || w.is("set"))
		w.copy()
		if assignmentNext && len(w.out.Literals) > 0 {
			w.assignment()
		}
	}
	for w.accept(";") {
	}
	if w.tok.Kind != EOF {
		w.fail(errSeveral)
	}
}

// assignment reuses a column's parameter if SET gives the column the very text that the row gave it.
func (w *lifter) assignment() {
	if ahead := w.peek(); !w.isName() || !ahead.isByte('=') {
		return
	}
	w.space()
	start := len(w.out.Text)
	w.copy()
	name := span{start, len(w.out.Text)}
	w.copy()
	for _, c := range w.out.columns {
		if c.source.end == 0 || !bytes.Equal(c.name.of(w.out.Text), name.of(w.out.Text)) {
			continue
		}
		if w.acceptValue(c.source.of(w.lex.sql)) {
			w.space()
			w.out.Text, w.tight = append(w.out.Text, c.value.of(w.out.Text)...), false
		}
		return
	}
}

// acceptValue passes the right side of an assignment if it is exactly text.
func (w *lifter) acceptValue(text []byte) bool {
	if !bytes.HasPrefix(w.lex.sql[w.tok.Start:], text) {
		return false
	}
	ahead, end := w.cursor, w.tok.Start+len(text)
	for ahead.tok.Start < end {
		ahead.next()
	}
	if ahead.prevEnd != end || ahead.tok.Kind != EOF && !ahead.isAny(",", ";", "where", "returning") {
		return false
	}
	w.cursor = ahead
	return true
}
