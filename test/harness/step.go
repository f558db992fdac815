package harness

import (
	"fmt"

	"github.com/jackc/pgx/v5/pgproto3"
)

// Step is the messages that a client sends before it waits for replies.
type Step []pgproto3.FrontendMessage

// Query is a simple query.
func Query(sql string) Step { return Step{&pgproto3.Query{String: sql}} }

// Extended runs sql as the unnamed statement: Parse, Bind, Describe, Execute, Sync.
func Extended(sql string, args ...any) Step {
	return Step{Parse("", sql), Bind("", args...), DescribePortal(), Execute(0), Sync()}
}

// Parse prepares a statement, with the parameter types if given.
func Parse(name, sql string, types ...uint32) *pgproto3.Parse {
	return &pgproto3.Parse{Name: name, Query: sql, ParameterOIDs: types}
}

// Bind binds a statement to the unnamed portal, with text results. A nil
// argument is NULL, a []byte goes in binary format, and any other as it prints.
func Bind(statement string, args ...any) *pgproto3.Bind {
	bind := &pgproto3.Bind{PreparedStatement: statement, Parameters: make([][]byte, len(args))}
	for i, arg := range args {
		switch arg := arg.(type) {
		case nil:
		case []byte:
			if bind.ParameterFormatCodes == nil {
				bind.ParameterFormatCodes = make([]int16, len(args))
			}
			bind.Parameters[i], bind.ParameterFormatCodes[i] = arg, pgproto3.BinaryFormat
		default:
			bind.Parameters[i] = fmt.Append([]byte{}, arg)
		}
	}
	return bind
}

// DescribeStatement describes a prepared statement.
func DescribeStatement(name string) *pgproto3.Describe {
	return &pgproto3.Describe{ObjectType: 'S', Name: name}
}

// DescribePortal describes the unnamed portal.
func DescribePortal() *pgproto3.Describe { return &pgproto3.Describe{ObjectType: 'P'} }

// Execute runs the unnamed portal, for at most maxRows rows unless that is 0.
func Execute(maxRows uint32) *pgproto3.Execute { return &pgproto3.Execute{MaxRows: maxRows} }

// CloseStatement closes a prepared statement.
func CloseStatement(name string) *pgproto3.Close { return &pgproto3.Close{ObjectType: 'S', Name: name} }

// Sync ends an implicit transaction.
func Sync() *pgproto3.Sync { return &pgproto3.Sync{} }

// Flush asks for the pending replies without ending the transaction.
func Flush() *pgproto3.Flush { return &pgproto3.Flush{} }
