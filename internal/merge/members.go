package merge

import (
	"bytes"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// MaxUnitBytes bounds a unit's text, and its values. A larger one has little to gain from a shared commit.
const MaxUnitBytes = 32 << 10

var errLargeUnit = &plan.Refusal{Reason: "it has several rows, of more than 32 KiB together", Hint: "None is needed: its rows already share a commit."}

// member is one row of a unit, as a request of its own.
type member struct {
	Request
	statement int   // from 0
	cut       bool  // that has other rows too
	params    []int // if so, which of its parameters this has

	text     []byte
	declared []uint32
	inferred []uint32
	bound    wire.Bind

	lexed       lexed
	verdict     *verdict
	description *Description
	row         *row // its client's, if it is the first
	spare       row
}

// members cuts requests into their rows. It keeps its memory.
type members struct {
	list  []*member
	texts [][]byte
	rows  sqltext.Rows
}

// split fills the list from r, and the statements behind it.
func (ms *members) split(r *Request, d sqltext.Dialect) (err error) {
	if ms.list = ms.list[:0]; r.Bind != nil {
		err = ms.add(r, 0, d)
		for i := 0; i < len(r.More) && err == nil; i++ {
			err = ms.add(&r.More[i], 1+i, d)
		}
		return err
	}
	ms.texts, err = sqltext.Statements(ms.texts[:0], r.SQL, d)
	for i := 0; i < len(ms.texts) && err == nil; i++ {
		err = ms.add(&Request{SQL: ms.texts[i], StatementTimeout: r.StatementTimeout, Listens: r.Listens}, i, d)
	}
	return err
}

func (ms *members) add(r *Request, statement int, d sqltext.Dialect) error {
	rows, bind := &ms.rows, r.bind()
	if err := rows.Split(r.SQL, d); err != nil {
		return err
	}
	if rows.Len() == 0 {
		ms.next(r, statement)
		return nil
	}
	if len(r.SQL) > MaxUnitBytes {
		return errLargeUnit
	}
	if len(r.Params) > rows.Params || bind != &noParams && (len(bind.Params) != rows.Params || !bind.ParamFormats.Fits(rows.Params)) {
		return errMisfit
	}
	for i := range rows.Len() {
		m := ms.next(r, statement)
		m.text, m.params = rows.Row(i, m.text, m.params)
		m.Inferred = nil
		m.takeParams(r)
	}
	return nil
}

func (ms *members) next(r *Request, statement int) *member {
	n := len(ms.list)
	if ms.list = slices.Grow(ms.list, 1)[:n+1]; ms.list[n] == nil {
		ms.list[n] = new(member)
	}
	m := ms.list[n]
	m.Request, m.statement, m.cut, m.row = *r, statement, false, &m.spare
	m.More, m.spare.Owner = nil, &m.spare
	return m
}

// takeParams makes m the request for one row of whole.
func (m *member) takeParams(whole *Request) {
	bind := whole.bind()
	m.declared, m.bound = m.declared[:0], wire.Bind{Params: m.bound.Params[:0], ParamFormats: m.bound.ParamFormats[:0], ResultFormats: bind.ResultFormats}
	m.inferred = m.inferred[:0]
	for _, n := range m.params {
		if n < len(whole.Inferred) {
			m.inferred = append(m.inferred, whole.Inferred[n])
			m.Inferred = m.inferred
		}
		if m.declared = append(m.declared, 0); n < len(whole.Params) {
			m.declared[len(m.declared)-1] = whole.Params[n]
		}
		if bind != &noParams {
			m.bound.Params, m.bound.ParamFormats = append(m.bound.Params, bind.Params[n]), append(m.bound.ParamFormats, bind.ParamFormats.At(n))
		}
	}
	if m.cut, m.SQL, m.Params = true, m.text, m.declared; bind != &noParams {
		m.Bind = &m.bound
	}
}

// statements yields the members of each.
func (ms *members) statements(yield func([]*member) bool) {
	for rest := ms.list; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].statement == rest[0].statement {
			n++
		}
		if !yield(rest[:n]) {
			return
		}
		rest = rest[n:]
	}
}

// describeWhole returns the description of a statement whose members have theirs.
func describeWhole(statement []*member) *Description {
	first := statement[0]
	if !first.cut || first.Bind == nil {
		return first.description
	} else if first.Described != nil && slices.Equal(first.Described.Fields, first.description.Fields) {
		return first.Described
	}
	whole, params := *first.description, 0
	for _, m := range statement {
		for _, n := range m.params {
			params = max(params, n+1)
		}
	}
	whole.Params = make([]uint32, params)
	for _, m := range statement {
		for i, n := range m.params {
			whole.Params[n] = m.description.Params[i]
		}
	}
	return &whole
}

// describeRows is Describe for a statement that may have several.
func (c *Client) describeRows(r *Request, w Waits) (_ *Description, refusal *wire.Error) {
	u := unitPool.Get().(*unit)
	defer u.release()
	if u.split(&Request{SQL: r.SQL, Params: r.Params, Bind: &noParams, StatementTimeout: r.StatementTimeout, LockTimeout: r.LockTimeout}, c.scopes.plain.Value().dialect) != nil || len(u.list) == 1 {
		return nil, nil
	}
	for i, m := range u.list {
		if i > 0 && bytes.Equal(m.SQL, u.list[i-1].SQL) && slices.Equal(m.Params, u.list[i-1].Params) {
			m.description = u.list[i-1].description
		} else if m.description, refusal = c.Describe(&m.Request, w); m.description == nil {
			return nil, refusal
		}
	}
	return describeWhole(u.list), nil
}
