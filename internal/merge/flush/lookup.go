package flush

import (
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	facts "github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
)

func milliseconds(d time.Duration) []byte {
	return strconv.AppendInt(nil, max(1, d.Milliseconds()), 10)
}

// beginLookUp starts a transaction that locks no rows, and so needs no limit but the backend's patience.
func (p *program) beginLookUp() {
	p.begin()
	p.set("statement_timeout", []byte("0"))
	// A default's text must read back as the same value.
	p.set("extra_float_digits", []byte("3"))
	p.set("DateStyle", []byte("ISO"))
}

// keepValue returns a step that stores the first column of its row.
func keepValue(s step, into *[]byte) step {
	s.onRow = func(p *program, _ *step) error {
		if len(p.values) > 0 {
			*into = slices.Clone(p.values[0])
		}
		return nil
	}
	return s
}

// Query is a catalog.Query. It keeps sql prepared, so pass only constants.
func (b *Backend) Query(sql, param string) ([]byte, error) { return b.QueryBehind(nil, sql, param) }

// QueryBehind is Query, in one round trip with some Parses. Those come first, each in a transaction of its own.
func (b *Backend) QueryBehind(parses []*Parse, sql, param string) (result []byte, err error) {
	p := &b.program
	p.beginLookUp()
	for _, parse := range slices.Backward(parses) {
		p.out = slices.Insert(p.out, 0, parse.request()...)
	}
	p.ahead = parses
	p.call(b.constant(facts.LeavePathSQL))
	p.query(b.constant(sql, pgtype.TextOID), keepValue(step{}, &result), []byte(param))
	if failure := p.runHarmless(); failure != nil {
		return nil, failure.err
	}
	return result, nil
}

// Ask is a catalog.Ask, for one parameter. It too keeps sql prepared.
func (b *Backend) Ask(sql string, args ...string) (rows [][]string, err error) {
	p := &b.program
	p.begin()
	for _, statement := range catalog.Shield() {
		p.call(b.constant(statement))
	}
	keep := step{onRow: func(p *program, _ *step) error {
		row := make([]string, len(p.values))
		for i, v := range p.values {
			row[i] = string(v)
		}
		rows = append(rows, row)
		return nil
	}}
	bind := wire.Bind{Statement: p.add(b.constant(sql, pgtype.TextOID), keep), Params: [][]byte{[]byte(args[0])}}
	p.out = wire.AppendExecute(bind.Append(p.out), "", 0)
	if failure := p.runHarmless(); failure != nil {
		return nil, failure.err
	}
	return rows, nil
}

// unnamed stands for the statement that has no name.
var unnamed Statement

// parseUnnamed queues a Parse, and the step that will bind it.
func (p *program) parseUnnamed(sql []byte, params []uint32, s step) {
	parse := s
	parse.parses = &unnamed
	p.out, p.steps = wire.AppendParse(p.out, "", sql, params), append(p.steps, parse, s)
}

// Evaluate returns the text of an expression's value.
func (b *Backend) Evaluate(expression string) (string, error) {
	var result []byte
	p := &b.program
	p.beginLookUp()
	p.parseUnnamed([]byte("SELECT "+expression), nil, keepValue(step{}, &result))
	p.out = wire.AppendExecute(new(wire.Bind).Append(p.out), "", 0)
	if failure := p.runHarmless(); failure != nil {
		return "", failure.err
	}
	return string(result), nil
}

// TryRights has the server plan a statement, with NULL for each parameter, and test the rights on its tables. Nothing is written.
func (b *Backend) TryRights(sql string, params []uint32) error {
	p := &b.program
	p.beginLookUp()
	p.set("transaction_read_only", []byte("on"))
	p.parseUnnamed([]byte("EXPLAIN "+sql), params, step{})
	bind := wire.Bind{Params: make([][]byte, len(params))}
	p.out = wire.AppendExecute(bind.Append(p.out), "", 0)
	if failure := p.runHarmless(); failure != nil {
		return failure.err
	}
	return nil
}

// Description is what the server says about a statement that it has parsed.
type Description struct {
	Params []uint32
	Fields []wire.Field // nil if it returns no rows
	// Columns has an entry for each field, if a study made the description. It is zero unless the field is a table's column.
	Columns []ColumnType
	// Learnt is when a study first found these types, if one did.
	Learnt primary.Moment
}

// ColumnType is what the server compares of a returned column, but does not describe: a field has a domain's base type, and no collation.
type ColumnType struct{ Type, Collation uint32 }

// Parse is a statement that the server is to parse and not run, with the answer. A notice counts as an error, since each client that sent it would have to get that.
type Parse struct {
	SQL       string
	Declared  []uint32
	Condition string // if there is one, it must hold behind the Parse's locks

	Description
	Refusal error
}

// Describe gets the answer to a Parse. It fails only if the backend is lost.
func (b *Backend) Describe(p *Parse) error {
	err := b.limit(b.patience.Other)
	if err == nil {
		err = b.conn.Write(p.request())
	}
	if err == nil {
		err = p.receive(b)
	}
	if err != nil {
		return b.lose(err)
	}
	return nil
}

func (p *Parse) request() []byte {
	out := wire.AppendDescribe(wire.AppendParse(nil, "", p.SQL, p.Declared), wire.KindStatement, "")
	if p.Condition != "" {
		out = wire.AppendParse(out, "", "SELECT WHERE "+failUnless(p.Condition, "the table changed during its study"), nil)
		out = wire.AppendExecute(new(wire.Bind).Append(out), "", 0)
	}
	return wire.AppendSync(out)
}

func (p *Parse) receive(b *Backend) (err error) {
	parsed := false // later notices are the condition's
	for err == nil {
		typ, body, readErr := b.conn.Next()
		switch err = readErr; {
		case err != nil:
		case typ == wire.MsgReadyForQuery:
			return nil
		case typ == wire.MsgParameterDescription:
			parsed = true
			p.Params, err = wire.DecodeParameterDescription(body)
		case typ == wire.MsgRowDescription:
			p.Fields, err = wire.DecodeRowDescription(body)
		case typ == wire.MsgErrorResponse, typ == wire.MsgNoticeResponse && !parsed:
			if e := wire.DecodeError(body); e.Severity != "LOG" && e.Severity != "DEBUG" {
				p.Refusal = e
			}
		}
	}
	return err
}

// Param returns a setting that the server reports.
func (b *Backend) Param(name string) string { return b.conn.Param(name) }

// RoundTrip returns how long the server takes to answer nothing.
func (b *Backend) RoundTrip() (time.Duration, error) {
	p := &b.program
	p.begin()
	began := time.Now()
	if failure := p.runHarmless(); failure != nil {
		return 0, failure.err
	}
	return time.Since(began), nil
}
