package merge

import (
	"sync"
	"unique"

	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// A form's text is bounded, with room for a wide table's column names.
const (
	maxFormBytes      = 4 << 10
	formBytesPerValue = 80
)

var errTooLong = &plan.Refusal{Reason: "the statement is too long, apart from its values", Hint: "Compute more of it in the application."}

func tooLong(l *sqltext.Lifted) bool {
	return l.Params > len(l.Text)/2 || len(l.Text) > maxFormBytes+formBytesPerValue*(l.Params+len(l.Literals))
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

// findFirst returns the template of a request's first row. It sets c.row.unit if there are more.
func (c *Client) findFirst(r *Request) (*template, error) {
	if len(r.More) == 0 {
		if t, err := c.findTemplate(r); !sqltext.HasParts(err) {
			return t, err
		}
	}
	if len(r.SQL) > MaxUnitBytes {
		return nil, errLargeUnit
	}
	u := unitPool.Get().(*unit)
	c.row.unit = u
	if err := u.split(r, c.scopes.plain.Value().dialect); err != nil {
		return nil, err
	}
	return c.findTemplate(&u.list[0].Request)
}

// findTemplate returns the template of an insert, and sets c.literals and c.outline.
func (c *Client) findTemplate(r *Request) (*template, error) {
	e := c.engine
	c.outline = nil
	st := &statement{scope: c.scopes.plain, sql: r.SQL, declared: r.Params, formats: r.bind().ResultFormats, prepared: r.Bind != nil}
	if st.prepared {
		if known := e.spellings.find(st); known != nil {
			c.literals = known.literals
			return known.template, nil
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
	if l.Call && (r.Proof == nil || !r.Proof.MayWrite()) {
		return nil, sqltext.ErrNotInsert
	}
	if tooLong(&l.Lifted) {
		return nil, errTooLong
	}
	if len(st.declared) > l.Params || r.Bind != nil && r.Bind != &noParams && len(r.Bind.Params) != l.Params {
		return nil, errMisfit
	}
	if l.HasBlanks() {
		l.key = l.AppendOutline(l.key[:0])
		c.outline = e.cache.outline(st.scope, &l.Lifted, l.key)
		l.FillBlanks(c.outline.Outline)
	}
	l.key = appendFormKey(l.key[:0], &l.Lifted, st.declared, st.formats)
	t := e.cache.template(st.scope, l.key, &e.spellings, func() form { return newForm(&l.Lifted, st.declared, st.formats) })
	if c.literals = l.Literals; st.prepared && (l.Params > 0 || len(l.Literals) == 0) && c.outline.isSettled(t, l.Literals) {
		e.spellings.add(st, t, l.Literals)
	}
	return t, nil
}
