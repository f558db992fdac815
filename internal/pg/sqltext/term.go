package sqltext

import "slices"

// term is a node of an expression's tree. It keeps only what decides when the server computes the node.
type term struct {
	span
	kind     termKind
	operands []*term

	hasParam, hasColumn bool
	// The planner knows the parameters of a lone statement, and with them may reduce the term to a value or to NULL.
	toValue, toNull bool

	// At most one of these is set, if the term is nothing else.
	plain   *Plain
	nextval string
	column  *ColumnRef

	isArray, isCall, isAnd, isEquality bool
}

type termKind uint8

const (
	computed termKind = iota // a leaf, or an operator, call or cast, which may fail
	tested                   // IS .., NOT or a comparison, which cannot
	junction                 // AND, OR, IN
	rowValue                 // (a, b), which is compared field by field
	coalesce
	choice // CASE: pairs of a condition and a result, then any ELSE
	nullIf
	extreme // GREATEST, LEAST
)

// isLazy reports whether execution may leave some operands out.
func (k termKind) isLazy() bool {
	return k == junction || k == rowValue || k == coalesce || k == choice
}

// term makes the node that runs from start to the last token passed.
func (p *parser) term(kind termKind, start int, operands ...*term) *term {
	t := &term{span: span{start, p.prevEnd}, kind: kind, operands: operands}
	for _, o := range operands {
		t.hasParam, t.hasColumn = t.hasParam || o.hasParam, t.hasColumn || o.hasColumn
	}
	t.toValue, t.toNull = t.reductions()
	p.expr.Lazy, p.expr.HasRow = p.expr.Lazy || kind.isLazy(), p.expr.HasRow || kind == rowValue
	p.expr.Collapses = p.expr.Collapses || kind == computed && t.hasColumn && t.hasParam && t.toValue
	return t
}

func (t *term) reducible() bool { return t.toValue || t.toNull }

func (t *term) reductions() (toValue, toNull bool) {
	if !t.hasColumn {
		return true, true
	}
	all := func(f func(*term) bool) bool {
		return !slices.ContainsFunc(t.operands, func(o *term) bool { return !f(o) })
	}
	isValue, isNull := func(o *term) bool { return o.toValue }, func(o *term) bool { return o.toNull }
	switch t.kind {
	case computed:
		return all(isValue), slices.ContainsFunc(t.operands, (*term).reducible)
	case junction:
		return slices.ContainsFunc(t.operands, isValue), all((*term).reducible)
	case coalesce:
		for _, o := range t.operands {
			if toValue = toValue || o.toValue; !o.toNull {
				return toValue, false
			}
		}
		return toValue, true
	case choice:
		return t.choiceReductions()
	}
	return all((*term).reducible), slices.ContainsFunc(t.operands, isNull)
}

func (t *term) choiceReductions() (toValue, toNull bool) {
	rest := t.operands
	for ; len(rest) >= 2; rest = rest[2:] {
		condition, result := rest[0], rest[1]
		if !condition.reducible() {
			return toValue, toNull
		}
		if condition.toValue {
			toValue, toNull = toValue || result.toValue, toNull || result.toNull
		}
	}
	if len(rest) == 0 {
		return toValue, true
	}
	return toValue || rest[0].toValue, toNull || rest[0].toNull
}

// yields reports whether operand i can become t's value.
func (t *term) yields(i int) bool {
	switch t.kind {
	case coalesce, extreme:
		return true
	case nullIf:
		return i == 0
	case choice:
		return i%2 == 1 || i == len(t.operands)-1
	}
	return false
}

// gives reports whether t is of a kind, or can take the value of an operand that is.
func (t *term) gives(kind termKind) bool {
	for i, o := range t.operands {
		if (t.yields(i) || t.kind == tested && kind == junction) && o.gives(kind) {
			return true
		}
	}
	return t.kind == kind
}

// findConstants adds t's parts to found. skippable says that execution might not reach t although it reaches every part found so far.
func (p *parser) findConstants(found []Constant, t *term, skippable, result bool) []Constant {
	if !t.hasParam {
		return found
	}
	if skippable && !t.hasColumn && t.kind != rowValue && t.end > t.start {
		part := parser{cursor: newCursor(t.of(p.lex.sql), p.lex.dialect)}
		e, _ := part.read(part.expression)
		found, skippable = append(found, Constant{e, result}), false
	}
	for i, o := range t.operands {
		found = p.findConstants(found, o, skippable || t.kind.isLazy(), result && t.yields(i))
	}
	return found
}
