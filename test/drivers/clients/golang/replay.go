//go:build drivers

package main

import (
	"context"
	"database/sql"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"
)

// A flight is the messages that a driver sends before it waits.
type flight []pgproto3.FrontendMessage

var paramTypes = []uint32{pgtype.UUIDOID, pgtype.Int4OID, pgtype.VarcharOID, pgtype.JSONBOID, pgtype.ByteaOID, pgtype.TextArrayOID}

// replays stand in for drivers that the tests do not install. Each gives the flights
// of a connection's nth insert, as the driver's source has them.
var replays = map[string]func(n int, bind *pgproto3.Bind) []flight{
	"sqlx-messages": func(n int, bind *pgproto3.Bind) []flight {
		bind.PreparedStatement = "sqlx_s_1"
		flights := []flight{{&pgproto3.Sync{}}} // the pool's ping
		if n == 0 {
			flights = append(flights, flight{
				&pgproto3.Parse{Name: bind.PreparedStatement, Query: insertSQL, ParameterOIDs: paramTypes},
				&pgproto3.Describe{ObjectType: 'S', Name: bind.PreparedStatement}, &pgproto3.Sync{},
			})
		}
		return append(flights, flight{bind, &pgproto3.Execute{MaxRows: 1}, &pgproto3.Close{ObjectType: 'P'}, &pgproto3.Sync{}})
	},
	"r2dbc-messages": func(n int, bind *pgproto3.Bind) []flight {
		portal := fmt.Sprint("B_", n)
		bind.PreparedStatement, bind.DestinationPortal = "S_0", portal
		var messages flight
		if n == 0 {
			messages = flight{&pgproto3.Parse{Name: bind.PreparedStatement, Query: insertSQL, ParameterOIDs: paramTypes}}
		}
		return []flight{append(messages, bind, &pgproto3.Describe{ObjectType: 'P', Name: portal},
			&pgproto3.Execute{Portal: portal}, &pgproto3.Close{ObjectType: 'P', Name: portal}, &pgproto3.Sync{})}
	},
	"postgrex-messages": func(_ int, bind *pgproto3.Bind) []flight {
		return []flight{
			{&pgproto3.Parse{Query: insertSQL}, &pgproto3.Describe{ObjectType: 'S'}, &pgproto3.Flush{}},
			{bind, &pgproto3.Execute{}, &pgproto3.Close{ObjectType: 'S'}, &pgproto3.Sync{}},
		}
	},
}

// replayer is a connection that is made anew after any failure but a bad row.
type replayer struct {
	flights func(n int, bind *pgproto3.Bind) []flight
	types   *pgtype.Map
	conn    *pgconn.PgConn
	sent    int
	id      []byte
	err     error
}

func (r *replayer) query(args ...any) scanner {
	r.err = r.insert(args)
	if state := sqlState(r.err); r.err != nil && r.conn != nil && state[0] != '2' {
		_ = r.conn.Close(context.Background()) // it has failed already
		r.conn = nil
	}
	return r
}

func (r *replayer) Scan(dest ...any) error {
	if r.err != nil {
		return r.err
	}
	return r.types.Scan(pgtype.Int8OID, pgtype.BinaryFormatCode, r.id, dest[0])
}

func (r *replayer) insert(args []any) (err error) {
	if r.conn == nil {
		if r.conn, err = pgconn.Connect(context.Background(), ""); err != nil {
			return err
		}
		r.sent = 0
	}
	binary := []int16{pgtype.BinaryFormatCode}
	bind := &pgproto3.Bind{ParameterFormatCodes: binary, ResultFormatCodes: binary}
	for i, arg := range args {
		if text, ok := arg.(string); ok {
			arg = sql.NullString{String: text, Valid: true} // pgtype reads this as the text of any type
		}
		encoded, err := r.types.Encode(paramTypes[i], pgtype.BinaryFormatCode, arg, []byte{})
		if err != nil {
			return err
		}
		bind.Parameters = append(bind.Parameters, encoded)
	}
	flights := r.flights(r.sent, bind)
	r.sent++
	for _, messages := range flights {
		if err := r.exchange(messages); err != nil {
			return err
		}
	}
	return nil
}

// exchange sends a flight and reads its replies.
func (r *replayer) exchange(messages flight) error {
	for _, m := range messages {
		r.conn.Frontend().Send(m)
	}
	if err := r.conn.Frontend().Flush(); err != nil {
		return err
	}
	_, synced := messages[len(messages)-1].(*pgproto3.Sync)
	var refusal error
	for {
		reply, err := r.conn.ReceiveMessage(context.Background())
		if err != nil {
			return errors.Join(refusal, err)
		}
		switch reply := reply.(type) {
		case *pgproto3.DataRow:
			r.id = append(r.id[:0], reply.Values[0]...)
		case *pgproto3.ErrorResponse:
			if refusal = pgconn.ErrorResponseToPgError(reply); !synced {
				return refusal
			}
		case *pgproto3.RowDescription:
			if !synced {
				return nil
			}
		case *pgproto3.ReadyForQuery:
			return refusal
		}
	}
}
