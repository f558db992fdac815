package merge

import (
	"errors"
	"sync"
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
func (c *Client) findTemplate(st *statement) (*template, error) {
	e, now := c.engine, c.waiter.began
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
	t := e.template(st.scope, l.key, func() form { return newForm(&l.Lifted, st.declared, st.formats) })
	if st.prepared && len(l.Literals) == 0 && t.isPlanned() && t.current(now) {
		e.spellings.add(st, t)
	}
	return t, nil
}

// await waits until t is planned. It returns why the statement must stop, or nil.
func (c *Client) await(t *template) (stop *Result) {
	if t.isPlanned() {
		return nil
	}
	return c.waiter.wait(t.decided)
}
