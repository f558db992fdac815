package plain

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
)

// A session plans each statement of a function when it first reaches that, and nobody else can see which it has reached.
// For a steady statement that is known all the same: once it has handled a row without an error, it has made every plan
// that a later success could meet. See journal/steady-plans.md.

// run is a function in SQL or PL/pgSQL that a walk has reached.
type run struct {
	*function
	by *trigger
}

// maxRuns is the most that a steady statement may have.
const maxRuns = 16

// aim is what a client's text is certain to do if its tag counts a row: to call a function, or to write to a table.
type aim struct {
	key catalog.Key
	use use
}

func aimOf(text cursor) (a aim) {
	c := text.takeStatement()
	switch {
	case !text.done():
		return aim{}
	case c.take("select", "*", "from"), c.takeAny("select", "call"):
		a.use = invoke
	case c.take("insert", "into"):
		a.use = insert
	case c.take("update"):
		a.use = update
	case c.take("delete", "from"):
		a.use = remove
	}
	name := c.takeName()
	if name == nil {
		return aim{}
	}
	if a.key = keyOf(name); a.use == invoke {
		_, called := c.takeBrackets("(", ")")
		if c.take("as"); c.atName() {
			c.advance()
		}
		if !called || !c.done() {
			return aim{}
		}
	}
	return a
}

// isSteady judges a walk that is complete.
func (w *walk) isSteady() bool {
	a := w.claim.aim
	o := w.objects[a.key]
	if a.use == 0 || o == nil || o.many || len(w.runs) == 0 || len(w.runs) > maxRuns || w.level() != Plain || slices.Contains(w.Locals, pathSetting) {
		return false
	}
	for i, r := range w.runs {
		if slices.Contains(w.runs[:i], r) || !w.isCertain(r, o) || !w.isStraight(r.function) {
			return false
		}
	}
	return true
}

// isCertain reports whether a function has run once the claim has met its aim, which stands for o.
func (w *walk) isCertain(r run, o *object) bool {
	a := w.claim.aim
	if a.use == invoke {
		return len(w.runs) == 1 && o.namesakes == 0 && slices.Equal(o.functions, []*function{r.function}) && !r.Strict
	}
	fires := func(e effect) bool { return e.trigger == r.by && e.when.has(a.use) }
	return r.by != nil && r.by.always && o.namesakes == 1 && w.claim.facts.refs[a.key]&write == a.use && slices.ContainsFunc(o.effects, fires)
}
