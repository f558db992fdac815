package sessions

import (
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func parseMessages(t *testing.T, list string) (step harness.Step) {
	for text := range strings.SplitSeq(list, " | ") {
		step = append(step, parseMessage(t, text))
	}
	return step
}

// parseMessage reads one message of a script. The name "-", or none, is the unnamed statement or portal.
//
//	Q SQL                  Query
//	P name[:oid] SQL       Parse
//	B name[@portal] args   Bind
//	Ds name, Dp portal     Describe
//	E portal rows          Execute
//	Cs name, Cp portal     Close
//	H, S                   Flush, Sync
//	d text, c, f text      CopyData (with \n and \t), CopyDone, CopyFail
//	F oid args             FunctionCall
func parseMessage(t *testing.T, text string) pgproto3.FrontendMessage {
	kind, body, _ := strings.Cut(text, " ")
	name, rest, _ := strings.Cut(body, " ")
	name = strings.TrimPrefix(name, "-")
	switch kind {
	case "Q":
		return &pgproto3.Query{String: body}
	case "P":
		if name, oid, typed := strings.Cut(name, ":"); typed {
			return harness.Parse(name, rest, number(t, oid))
		}
		return harness.Parse(name, rest)
	case "B":
		name, portal, _ := strings.Cut(name, "@")
		return &pgproto3.Bind{PreparedStatement: name, DestinationPortal: portal, Parameters: arguments(rest)}
	case "Ds", "Dp":
		return &pgproto3.Describe{ObjectType: strings.ToUpper(kind)[1], Name: name}
	case "Cs", "Cp":
		return &pgproto3.Close{ObjectType: strings.ToUpper(kind)[1], Name: name}
	case "E":
		return &pgproto3.Execute{Portal: name, MaxRows: number(t, "0"+rest)}
	case "H":
		return harness.Flush()
	case "S":
		return harness.Sync()
	case "d":
		return &pgproto3.CopyData{Data: []byte(strings.NewReplacer(`\n`, "\n", `\t`, "\t").Replace(body))}
	case "c":
		return &pgproto3.CopyDone{}
	case "f":
		return &pgproto3.CopyFail{Message: body}
	case "F":
		return &pgproto3.FunctionCall{Function: number(t, name), Arguments: arguments(rest)}
	}
	t.Fatalf("unknown message %q", text)
	return nil
}

func number(t *testing.T, text string) uint32 {
	n, err := strconv.ParseUint(text, 10, 32)
	harness.Must(t, err)
	return uint32(n)
}

func arguments(list string) (values [][]byte) {
	for value := range strings.FieldsSeq(list) {
		values = append(values, []byte(value))
	}
	return values
}
