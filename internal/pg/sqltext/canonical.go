package sqltext

// This file writes tokens in their canonical spelling and spacing. Spaces are dropped only beside
// punctuation, where two tokens cannot run together.

// space writes the space that is due before a token, once.
func (w *lifter) space() {
	if !w.tight {
		w.out.Text, w.tight = append(w.out.Text, ' '), true
	}
	if len(w.out.Text) > maxText {
		w.fail(errTooLong)
	}
}

// copy writes the token under the cursor and passes it.
func (w *lifter) copy() {
	switch w.tok.Kind {
	case Word, QuotedIdent:
		w.copyName()
	case Punct:
		w.copyPunct()
	case Param:
		w.copyParam()
	case String:
		if HasClockWord(w.copyString()) {
			w.fail(errClockWord)
		}
	case BitString:
		w.space()
		w.out.Text, _ = w.lex.AppendString(append(w.out.Text, lower(w.text()[0]), '\''), w.tok)
		w.finish(append(w.out.Text, '\''))
	case Number, Operator:
		w.space()
		w.finish(append(w.out.Text, w.text()...))
	case EOF, Invalid:
		w.fail(errSyntax)
	}
}

// finish records text, which ends with the token under the cursor, and passes that token.
func (w *lifter) finish(text []byte) {
	w.out.Text, w.tight = text, false
	w.next()
}

func (w *lifter) copyUntil(end int) {
	for w.tok.Start < end {
		w.copy()
	}
}

// copyAll copies the given tokens if all of them come next, in order.
func (w *lifter) copyAll(texts ...string) bool {
	if !w.is(texts[0]) {
		return false
	}
	ahead := w.cursor
	if !ahead.accept(texts...) {
		return false
	}
	w.copyUntil(ahead.prevEnd)
	return true
}

func (w *lifter) expect(text string) {
	if !w.is(text) {
		w.fail(errSyntax)
	}
	w.copy()
}

// openList copies the parenthesis of the column list or the row.
func (w *lifter) openList() {
	w.space()
	w.expect("(")
}

// name copies a name and any qualifiers.
func (w *lifter) name() {
	for w.isName() {
		w.copyName()
		if !w.isByte('.') {
			return
		}
		w.copyPunct()
	}
	w.fail(errSyntax)
}

func (w *lifter) copyName() {
	w.space()
	text := w.text()
	length := len(text)
	switch {
	case w.tok.Kind == Word:
		w.finish(appendLower(w.out.Text, text))
	case length <= maxName+2 && length > 0 && text[0] == '"':
		length -= 2
		w.finish(append(w.out.Text, text...))
	default:
		name, ok := w.lex.AppendIdent(w.values[len(w.values):], w.tok)
		if !ok {
			w.fail(errEscape)
		}
		length = len(name)
		w.finish(appendIdent(w.out.Text, name))
	}
	if length > maxName {
		w.fail(errLongName) // the server would cut it, with a notice
	}
}

func (w *lifter) copyPunct() {
	text, before := w.text(), w.out.Text[len(w.out.Text)-1]
	switch {
	case len(w.out.Text) > maxText:
		w.fail(errTooLong)
	case text[0] == '(' && (before == ',' || classes[before] == classOperator):
		w.space()
	case text[0] == ':' && string(text) != "::", text[0] == ';', text[0] == '.' && !w.atQualifier():
		w.fail(errSyntax)
	}
	w.finish(append(w.out.Text, text...))
	w.tight = text[0] != ',' && text[0] != ')' && text[0] != ']'
}

// atQualifier reports whether the cursor is on a dot that comes before a name or a star, and could not
// join what was written before it into a number.
func (w *lifter) atQualifier() bool {
	ahead := w.peek()
	word := len(w.out.Text)
	for word > 0 && classes[w.out.Text[word-1]]&(classLetter|classDigit|classDollar) != 0 {
		word--
	}
	afterName := word < len(w.out.Text) && classes[w.out.Text[word]] == classLetter || w.out.Text[len(w.out.Text)-1] == '"'
	return w.isByte('.') && afterName && (ahead.isName() || ahead.isByte('*'))
}

func (w *lifter) copyParam() {
	n := w.paramNumber()
	if n == 0 {
		w.fail(errParams)
	}
	w.out.Params = max(w.out.Params, n)
	w.param(n)
	w.next()
}

// copyString writes a string that stays in the text, and returns its value.
func (w *lifter) copyString() []byte {
	national, value := lower(w.text()[0]) == 'n', w.stringValue()
	w.space()
	if national {
		w.out.Text = append(w.out.Text, "nchar "...)
	}
	w.finish(appendLiteral(w.out.Text, value))
	return value
}
