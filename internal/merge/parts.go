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

// part is one row of a unit, as a request of its own.
type part struct {
	Request
	statement int   // from 0
	cut       bool  // that has other rows too
	params    []int // if so, which of its parameters this has

	text     []byte
	declared []uint32
	bound    wire.Bind

	lexed       lexed
	verdict     *verdict
	description *Description
	row         *row // its client's, if it is the first
	spare       row
}

// parts cuts requests into their rows. It keeps its memory.
type parts struct {
	list  []*part
	texts [][]byte
	rows  sqltext.Rows
}

// split fills the list from r, and the statements behind it.
func (ps *parts) split(r *Request, d sqltext.Dialect) (err error) {
	if ps.list = ps.list[:0]; r.Bind != nil {
		err = ps.add(r, 0, d)
		for i := 0; i < len(r.More) && err == nil; i++ {
			err = ps.add(&r.More[i], 1+i, d)
		}
		return err
	}
	ps.texts, err = sqltext.Statements(ps.texts[:0], r.SQL, d)
	for i := 0; i < len(ps.texts) && err == nil; i++ {
		err = ps.add(&Request{SQL: ps.texts[i], Listens: r.Listens}, i, d)
	}
	return err
}

func (ps *parts) add(r *Request, statement int, d sqltext.Dialect) error {
	rows, bind := &ps.rows, r.bind()
	if err := rows.Split(r.SQL, d); err != nil {
		return err
	}
	if rows.Len() == 0 {
		ps.next(r, statement)
		return nil
	}
	if len(r.SQL) > MaxUnitBytes {
		return errLargeUnit
	}
	if len(r.Params) > rows.Params || bind != &noParams && (len(bind.Params) != rows.Params || !bind.ParamFormats.Fits(rows.Params)) {
		return errMisfit
	}
	for i := range rows.Len() {
		p := ps.next(r, statement)
		p.text, p.params = rows.Row(i, p.text, p.params)
		p.takeParams(r)
	}
	return nil
}

func (ps *parts) next(r *Request, statement int) *part {
	n := len(ps.list)
	if ps.list = slices.Grow(ps.list, 1)[:n+1]; ps.list[n] == nil {
		ps.list[n] = new(part)
	}
	p := ps.list[n]
	p.Request, p.statement, p.cut, p.row = *r, statement, false, &p.spare
	p.More, p.spare.Owner = nil, &p.spare
	return p
}

// takeParams makes p the request for one row of whole.
func (p *part) takeParams(whole *Request) {
	bind := whole.bind()
	p.declared, p.bound = p.declared[:0], wire.Bind{Params: p.bound.Params[:0], ParamFormats: p.bound.ParamFormats[:0], ResultFormats: bind.ResultFormats}
	for _, n := range p.params {
		if p.declared = append(p.declared, 0); n < len(whole.Params) {
			p.declared[len(p.declared)-1] = whole.Params[n]
		}
		if bind != &noParams {
			p.bound.Params, p.bound.ParamFormats = append(p.bound.Params, bind.Params[n]), append(p.bound.ParamFormats, bind.ParamFormats.At(n))
		}
	}
	if p.cut, p.SQL, p.Params = true, p.text, p.declared; bind != &noParams {
		p.Bind = &p.bound
	}
}

// statements yields the parts of each.
func (ps *parts) statements(yield func([]*part) bool) {
	for rest := ps.list; len(rest) > 0; {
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

// describeWhole returns the description of a statement whose parts have theirs.
func describeWhole(statement []*part) *Description {
	first := statement[0]
	if !first.cut || first.Bind == nil {
		return first.description
	} else if first.Described != nil && slices.Equal(first.Described.Fields, first.description.Fields) {
		return first.Described
	}
	whole, params := *first.description, 0
	for _, p := range statement {
		for _, n := range p.params {
			params = max(params, n+1)
		}
	}
	whole.Params = make([]uint32, params)
	for _, p := range statement {
		for i, n := range p.params {
			whole.Params[n] = p.description.Params[i]
		}
	}
	return &whole
}

// describeRows is Describe for a statement that may have several.
func (c *Client) describeRows(sql []byte, declared []uint32) *Description {
	u := unitPool.Get().(*unit)
	defer u.release()
	if u.split(&Request{SQL: sql, Params: declared, Bind: &noParams}, c.scopes.plain.Value().dialect) != nil || len(u.list) == 1 {
		return nil
	}
	for i, p := range u.list {
		if i > 0 && bytes.Equal(p.SQL, u.list[i-1].SQL) && slices.Equal(p.Params, u.list[i-1].Params) {
			p.description = u.list[i-1].description
		} else if p.description = c.Describe(p.SQL, p.Params); p.description == nil {
			return nil
		}
	}
	return describeWhole(u.list)
}
