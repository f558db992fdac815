package merge

import (
	"slices"
	"sync/atomic"
	"time"
	"unique"

	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// outline keeps statements that differ in where they have NULL or DEFAULT from being so many forms.
// It only picks the form. Whether that is right for a row is for the form's verdict to say.
type outline struct {
	*sqltext.Outline
	merged  atomic.Pointer[template] // the last of its forms that did
	doubted instant
}

// doubtInterval keeps an outline that is refused however it is spelled from making a new form for each row.
const doubtInterval = 10 * time.Second

// outline returns the outline of l.
func (c *cache) outline(s unique.Handle[scope], l *sqltext.Lifted, key []byte) *outline {
	c.mu.RLock()
	o := c.outlines[templateKey{s, string(key)}]
	c.mu.RUnlock()
	if o != nil {
		return o
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if o = c.outlines[templateKey{s, string(key)}]; o == nil {
		if len(c.outlines) >= c.limit {
			clear(c.outlines)
		}
		o = &outline{Outline: l.NewOutline()}
		c.outlines[templateKey{s, string(key)}] = o
	}
	return o
}

// isSettled reports whether a statement may keep the form t that o, which may be nil, has given it.
func (o *outline) isSettled(t *template, literals []sqltext.Literal) bool {
	return o == nil || o.merged.Load() == t && !slices.ContainsFunc(literals, func(lit sqltext.Literal) bool { return lit.Default != 0 })
}

// learn takes in the verdict on t, a form that o has given l. It reports false if l has a DEFAULT that t cannot carry.
func (o *outline) learn(t *template, v *verdict, l *sqltext.Lifted, now time.Duration) (fits bool) {
	if v.shape == nil { // perhaps for the spelling of some other row
		if o.merged.Load() != nil || now > o.doubted.load() {
			o.doubted.store(now + doubtInterval)
			o.Doubt()
		}
		return true
	}
	if o.merged.Load() != t {
		o.merged.Store(t)
		o.Confirm(l)
	}
	fits = true
	for i, lit := range l.Literals {
		carries := func(s plan.Source) bool { return s.Param == l.Params+i && s.Default != nil }
		if lit.Default != 0 && !slices.ContainsFunc(v.binding.Sources, carries) {
			o.KeepDefault(lit)
			fits = false
		}
	}
	return fits
}
