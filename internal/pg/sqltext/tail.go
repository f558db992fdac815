package sqltext

// tail lifts what follows the row. What it does not know, it copies for ParseInsert to refuse.
func (w *lifter) tail() {
	if w.copyAll("on", "conflict") {
		w.conflict()
	}
	for more := w.copyAll("returning"); more; more = w.copyAll(",") {
		w.expression(false)
	}
	for !w.atEnd() {
		w.copy()
	}
	for w.accept(";") {
	}
	if w.tok.Kind != EOF {
		w.fail(errSeveral)
	}
}

// conflict lifts the rest of ON CONFLICT. The target keeps its literals, by which the server finds the index.
func (w *lifter) conflict() {
	for !w.atEnd() && !w.is("do") {
		w.copyAll(".")
		w.copy()
	}
	if w.copyAll("do", "nothing") {
		return
	}
	for more := w.copyAll("do", "update", "set"); more; more = w.copyAll(",") {
		w.assignment()
	}
	if w.copyAll("where") {
		w.expression(false)
	}
}

// assignment lifts an item of SET.
func (w *lifter) assignment() {
	if ahead := w.peek(); !w.isName() || !ahead.isByte('=') {
		w.expression(false)
		return
	}
	w.copy()
	w.copy()
	w.value()
}
