package backend

import (
	"context"

	"pgcarpool/internal/wire"
)

// Query runs one statement as the unnamed statement, and returns its rows as
// text, with "" for NULL. After a *wire.Error that is not fatal, c is still usable.
func (c *Conn) Query(ctx context.Context, sql string, args ...string) (rows [][]string, err error) {
	values := make([][]byte, len(args))
	for i, arg := range args {
		values[i] = append([]byte{}, arg...)
	}
	request := wire.AppendSync(appendRun(wire.AppendParse(nil, "", sql, nil), values...))
	err = c.within(ctx, func() error {
		rows, err = c.roundTrip(request)
		return err
	})
	return rows, err
}

// Script is Query for any number of statements without arguments.
func (c *Conn) Script(ctx context.Context, sql string) (rows [][]string, err error) {
	err = c.within(ctx, func() error {
		rows, err = c.script(sql)
		return err
	})
	return rows, err
}

func (c *Conn) script(sql string) ([][]string, error) { return c.roundTrip(wire.AppendQuery(nil, sql)) }

// appendRun appends one execution of the unnamed statement.
func appendRun(dst []byte, values ...[]byte) []byte {
	bind := wire.Bind{Params: values}
	return wire.AppendExecute(bind.Append(dst), "", 0)
}

func (c *Conn) roundTrip(request []byte) ([][]string, error) {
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
			row, err = textRow(body)
			rows = append(rows, row)
		case typ == wire.MsgErrorResponse:
			e := wire.DecodeError(body)
			failure = e
			if e.Fatal() {
				err = e
			}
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

func textRow(body []byte) ([]string, error) {
	values, err := wire.DecodeDataRow(nil, body)
	row := make([]string, len(values))
	for i, v := range values {
		row[i] = string(v)
	}
	return row, err
}
