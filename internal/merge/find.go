package merge

import (
	"errors"
	"sync"
	"time"
	"unique"

	"pgcarpool/internal/sqltext"
	"pgcarpool/internal/wire"
)

// The cache counts forms, not bytes, and a literal after VALUES stays in its
// form. So a form's text is bounded, with room for a wide table's column names.
const (
	maxFormBytes      = 4 << 10
	formBytesPerValue = 80
)

var errTooLong = errors.New("it is too long, apart from its values")

func tooLong(l *sqltext.Lifted) bool {
	return len(l.Text) > maxFormBytes+formBytesPerValue*(l.Params+len(l.Literals))
}

// statement is what selects a template.
type statement struct {
	scope    unique.Handle[scope]
	sql      []byte
	declared []uint32
	formats  wire.Formats
	prepared bool
}

// lexed is the memory for reading one statement. Idle clients share it.
type lexed struct {
	sqltext.Lifted
	key   []byte
	large bool // too large to keep
}

var lexedPool = sync.Pool{New: func() any { return new(lexed) }}

// findTemplate returns the template of an insert, which may still be in planning.
func (c *Client) findTemplate(r *Request) (*template, error) {
	e, now := c.engine, c.waiter.began
	st := &statement{scope: c.scope, sql: r.SQL, declared: r.Params, formats: r.bind().ResultFormats, prepared: r.Bind != nil}
	if st.prepared {
		if t := e.spellings.find(st); t != nil && t.current(now) {
			return t, nil
		}
	}
	if c.lexed == nil {
		c.lexed = lexedPool.Get().(*lexed)
	}
	l := c.lexed
	l.large = len(st.sql) > keepText
	if err := l.Lift(st.sql, st.scope.Value().dialect, st.prepared); err != nil {
		return nil, err
	}
	if tooLong(&l.Lifted) {
		return nil, errTooLong
	}
	if len(st.declared) > l.Params {
		return nil, errMisfit
	}
	l.key = appendFormKey(l.key[:0], &l.Lifted, st.declared, st.formats)
	t := e.cache.template(e, st.scope, l.key, func() form { return newForm(&l.Lifted, st.declared, st.formats) })
	if st.prepared && len(l.Literals) == 0 && t.isPlanned() && t.current(now) {
		e.spellings.add(st, t)
	}
	return t, nil
}

// verdict returns the planned template under which a row of t's form goes: t itself, or a shared one if the
// form is rare. It is nil if the row should run alone. stop is what else must become of the statement, or nil.
func (c *Client) verdict(t *template) (_ *template, stop *Result) {
	crowd, now := &c.engine.crowd, c.waiter.began
	worthAShape := t.heat.use(crowd, now)
	if !t.heat.reaches(busyRows, crowd, now) {
		switch shared, stop := c.borrow(t); {
		case stop != nil:
			return nil, stop
		case shared != nil && (shared.mixes() || shared.shape == nil && shared.asked.Load().on == c.scope):
			return shared, nil
		case !worthAShape:
			return nil, nil
		}
	}
	t.study(now, c.scope)
	return t, c.await(t)
}

// await waits until t is planned, and returns nil unless the statement must stop. Planning
// waits for the table's lock, so a client whose lock timeout has passed gets its error alone.
func (c *Client) await(t *template) (stop *Result) {
	if t.isPlanned() {
		return nil
	}
	if limit := c.row.lockTimeout; limit > 0 {
		defer c.waiter.shorten(c.waiter.began+limit, stopBlocked)()
	}
	return c.waiter.wait(t.decided)
}

// shorten has waits end at the given time and in the given way, if they would last longer, until restore is called.
func (w *waiter) shorten(deadline time.Duration, overdue *Result) (restore func()) {
	oldDeadline, oldOverdue := w.deadline, w.overdue
	if deadline < w.deadline {
		w.deadline, w.overdue = deadline, overdue
	}
	return func() { w.deadline, w.overdue = oldDeadline, oldOverdue }
}
