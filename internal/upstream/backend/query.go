package backend

import (
	"context"
	"slices"
	"strconv"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// Query runs one statement as the unnamed statement, and returns its rows as
// text, with "" for NULL. After a *wire.Error that is not fatal, c is still usable.
func (c *Conn) Query(ctx context.Context, sql string, args ...string) (rows [][]string, err error) {
	return c.run(ctx, wire.AppendParse(nil, "", sql, nil), "", args)
}

// QueryPrepared is Query for a statement that an Own or Internal backend runs often.
func (c *Conn) QueryPrepared(ctx context.Context, sql string, args ...string) (rows [][]string, err error) {
	return c.QueryPreparedBehind(ctx, nil, sql, args...)
}

// QueryPreparedBehind is QueryPrepared in one transaction with leading statements, which return no rows.
func (c *Conn) QueryPreparedBehind(ctx context.Context, leading []string, sql string, args ...string) (rows [][]string, err error) {
	var request []byte
	for _, statement := range leading {
		request = appendRun(wire.AppendParse(request, "", statement, nil))
	}
	if i := slices.Index(c.prepared, sql); i >= 0 {
		return c.run(ctx, request, preparedName(i), args)
	}
	name := preparedName(len(c.prepared)) // which a failed first run may have left
	request = wire.AppendParse(wire.AppendClose(request, wire.KindStatement, name), name, sql, nil)
	if rows, err = c.run(ctx, request, name, args); err == nil {
		c.prepared = append(c.prepared, sql)
	}
	return rows, err
}

// HasPrepared reports whether an idle backend keeps such a statement.
func (c *Conn) HasPrepared() bool { return len(c.prepared) > 0 }

func preparedName(i int) string { return "pgcarpool own " + strconv.Itoa(i) }

// run sends request and then an execution of a statement.
func (c *Conn) run(ctx context.Context, request []byte, statement string, args []string) ([][]string, error) {
	return c.exchangeRows(ctx, execution(request, statement, args))
}

func execution(request []byte, statement string, args []string) []byte {
	bind := wire.Bind{Statement: []byte(statement)}
	for _, arg := range args {
		bind.Params = append(bind.Params, append([]byte{}, arg...))
	}
	return wire.AppendSync(wire.AppendExecute(bind.Append(request), "", 0))
}

func (c *Conn) exchangeRows(ctx context.Context, request []byte) (rows [][]string, err error) {
	err = c.within(ctx, func() error {
		rows, err = c.roundTrip(request)
		return err
	})
	return rows, err
}

// Script is Query for any number of statements without arguments.
func (c *Conn) Script(ctx context.Context, sql string) (rows [][]string, err error) {
	return c.exchangeRows(ctx, wire.AppendQuery(nil, sql))
}

// Insist is Script for statements that may be run again after a cancel.
func (c *Conn) Insist(ctx context.Context, sql string) (rows [][]string, err error) {
	err = c.within(ctx, func() error {
		rows, err = c.script(sql)
		return err
	})
	return rows, err
}

// appendRun appends one execution of the unnamed statement.
func appendRun(dst []byte, values ...[]byte) []byte {
	bind := wire.Bind{Params: values}
	return wire.AppendExecute(bind.Append(dst), "", 0)
}

func (c *Conn) roundTrip(request []byte) ([][]string, error) {
	c.answers = nil
	if err := c.Write(request); err != nil {
		return nil, err
	}
	return c.readRows()
}

// readRows reads up to ReadyForQuery.
func (c *Conn) readRows() (rows [][]string, failure error) {
	for {
		typ, body, err := c.Next()
		switch {
		case err != nil:
		case typ == wire.MsgDataRow:
			var row []string
			row, err = TextRow(body)
			rows = append(rows, row)
		case typ == wire.MsgErrorResponse:
			e := wire.DecodeError(body)
			failure = e
			if e.Fatal() {
				err = e
			}
		case typ == wire.MsgNoticeResponse && UndurableNotice(wire.DecodeError(body)):
			failure = wire.DecodeError(body)
		case typ == wire.MsgReadyForQuery && failure != nil:
			return nil, failure
		case typ == wire.MsgReadyForQuery:
			return rows, nil
		}
		if err != nil {
			c.broken.Store(true)
			return nil, err
		}
	}
}

// TextRow decodes a DataRow, with "" for NULL.
func TextRow(body []byte) ([]string, error) {
	var room [8][]byte
	values, err := wire.DecodeDataRow(room[:0], body)
	row := make([]string, len(values))
	for i, v := range values {
		row[i] = string(v)
	}
	return row, err
}

// Withheld reports whether the server has refused a query, and not merely cancelled it.
func Withheld(err error) bool {
	e, refused := wire.Refusal(err)
	return refused && e.Code != wire.CodeCancelled
}

// QueryIfAllowed is QueryPrepared for what a server may withhold, as some managed services do. It then returns no rows and
// no error, and c does not ask again.
func (c *Conn) QueryIfAllowed(ctx context.Context, sql string, args ...string) ([][]string, error) {
	if slices.Contains(c.withheld, sql) {
		return nil, nil
	}
	rows, err := c.QueryPrepared(ctx, sql, args...)
	if Withheld(err) {
		c.withheld, err = append(c.withheld, sql), nil
	}
	return rows, err
}

// ReadRow is for the vet of DialAt. It runs a script that has one row, and returns nil if the server withholds that.
func (c *Conn) ReadRow(sql string, columns int) ([]string, error) {
	rows, err := c.script(sql)
	if _, withheld := wire.Refusal(err); withheld {
		return nil, nil
	} else if err != nil {
		return nil, err
	} else if len(rows) != 1 || len(rows[0]) != columns {
		return nil, ErrShape
	}
	return rows[0], nil
}
