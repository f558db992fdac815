package flush

import (
	"context"

	"github.com/jackc/pgx/v5/pgtype"

	"pgcarpool/internal/wire"
)

// Query is a catalog.Query. It keeps sql prepared, so pass only constants.
func (b *Backend) Query(sql, param string) ([]byte, error) {
	return b.value(b.constant(sql, pgtype.TextOID), []byte(param))
}

// Evaluate returns the value of a text expression.
func (b *Backend) Evaluate(expression string) (string, error) {
	rows, err := b.conn.Query(context.Background(), "SELECT "+expression)
	if _, refused := wire.Refusal(err); refused {
		return "", err
	}
	if err != nil {
		return "", b.lose(err)
	}
	return rows[0][0], nil
}

// Description is what the server says about a statement that it has parsed.
type Description struct {
	Params []uint32
	Fields []wire.Field // nil if it returns no rows
}

// Describe has the server parse sql, and runs nothing. A notice counts as an
// error, since each client that sent sql would have to get it.
func (b *Backend) Describe(sql string, declared []uint32) (*Description, error) {
	var (
		d      Description
		notice error
	)
	messages := wire.AppendDescribe(wire.AppendParse(nil, "", sql, declared), wire.KindStatement, "")
	err := b.exchange(wire.AppendSync(messages), func(typ byte, body []byte) (err error) {
		switch typ {
		case wire.MsgParameterDescription:
			d.Params, err = wire.DecodeParameterDescription(body)
		case wire.MsgRowDescription:
			d.Fields, err = wire.DecodeRowDescription(body)
		case wire.MsgNoticeResponse:
			notice = wire.DecodeError(body)
		}
		return err
	})
	if err == nil {
		err = notice
	}
	return &d, err
}
