package catalog

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
)

// Expression is stored code that an insert can run.
type Expression struct {
	Place  string // where it is, in words for users
	Column int    // if not zero, it runs only as this column's default
	Text   string // empty for an index, a partition key, and what only a partition has

	Unknown   string   // the first kind of node that is not in nodes; if there is one, the facts below may be incomplete
	Calls     []uint32 // with repeats
	Casts     []uint32 // the types that it casts to without a call, and those of its constants that are not built in
	Constant  uint32   // the type of its first constant
	Schema    bool     // has CURRENT_SCHEMA
	Subquery  bool
	Clock     bool // has CURRENT_TIMESTAMP or its like; now() is among Calls
	ClockText bool // has a cast through text, to a type that could read the word "now"
	// Zoned says that TimeZone may matter to what is not among Calls: a cast through text, a comparison of rows, or SQL/JSON.
	Zoned       bool
	RowOperator bool // compares rows with a user's operator, which is not among Calls
	Lazy        bool // may leave some of its calls out
}

// UnmarshalJSON reads an expression that comes with the text of its node tree.
func (e *Expression) UnmarshalJSON(text []byte) error {
	var stored struct {
		Place, Text, Tree string
		Column            int
	}
	err := json.Unmarshal(text, &stored)
	*e = Expression{Place: stored.Place, Column: stored.Column, Text: stored.Text}
	e.readTree(stored.Tree)
	return err
}

// Numbers in the server's SQLValueFunctionOp.
const (
	lastClockOperation = 8  // LOCALTIMESTAMP(p); CURRENT_USER and its like follow
	schemaOperation    = 14 // CURRENT_SCHEMA, which is the last
)

// timeless lists types that have nothing to do with the clock or the time zone.
var timeless = []uint32{
	pgtype.BoolOID, pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.NumericOID, pgtype.Float4OID, pgtype.Float8OID,
	pgtype.TextOID, pgtype.VarcharOID, pgtype.BPCharOID, pgtype.NameOID, pgtype.ByteaOID, pgtype.UUIDOID,
	pgtype.JSONOID, pgtype.JSONBOID, pgtype.InetOID, pgtype.CIDROID, pgtype.IntervalOID,
	pgtype.TextArrayOID, pgtype.Int4ArrayOID, pgtype.Int8ArrayOID, pgtype.UUIDArrayOID,
}

// typeFields give the types of the nodes at which a value can enter an expression, or change its type.
var typeFields = []string{":vartype", ":consttype", ":funcresulttype", ":opresulttype", ":resulttype", ":refrestype", ":typeId", ":typid"}

// readTree finds e's facts in the text of a pg_node_tree, where a node is {KIND :field value ..}.
// The server escapes braces in names, so a name can only add facts, and never hide one.
func (e *Expression) readTree(tree string) {
	words := append(strings.Fields(tree), "", "")
	var all traits
	hasTimes, returnsTimes := false, false
	for i, word := range words[:len(words)-2] {
		number := func(ahead int) uint32 {
			n, _ := strconv.ParseUint(strings.TrimRight(words[i+ahead], ")}"), 10, 32)
			return uint32(n)
		}
		if slices.Contains(typeFields, word) && !slices.Contains(timeless, number(1)) {
			hasTimes, returnsTimes = true, returnsTimes || word == ":typid"
		}
		if brace := strings.LastIndexByte(word, '{'); brace >= 0 {
			word = word[brace+1:]
			its, known := nodes[word]
			if all |= its; !known || word == "SQLVALUEFUNCTION" && number(2) > schemaOperation {
				e.Unknown = cmp.Or(e.Unknown, "{"+word+"}")
			}
		}
		switch word {
		case ":opnos": // (o 1 2)
			for ahead := 2; number(ahead) != 0; ahead++ {
				e.RowOperator = e.RowOperator || number(ahead) >= FirstUserOID
			}
		case "SQLVALUEFUNCTION":
			e.Clock, e.Schema = e.Clock || number(2) <= lastClockOperation, e.Schema || number(2) == schemaOperation
			hasTimes = hasTimes || e.Clock
		case ":funcid", ":opfuncid":
			if number(1) != 0 {
				e.Calls = append(e.Calls, number(1))
			}
		case ":consttype", ":typid":
			if e.Constant == 0 && word == ":consttype" {
				e.Constant = number(1)
			}
			if number(1) >= FirstUserOID {
				e.Casts = append(e.Casts, number(1))
			}
		case ":resulttype":
			e.Casts = append(e.Casts, number(1))
			if words[i+2] == ":resultcollid" { // only COERCEVIAIO has no modifier between them
				e.ClockText = e.ClockText || !slices.Contains(timeless, number(1))
			}
		}
	}
	e.Subquery, e.Lazy = all&subquery != 0, all&lazy != 0
	e.Zoned = all&zoned != 0 || all&converts != 0 && hasTimes
	e.ClockText = e.ClockText || returnsTimes // SQL/JSON's RETURNING reads text too
}

// distinct drops the expressions that have no text and say nothing new, as those of partitions do.
func distinct(expressions []Expression) []Expression {
	seen := map[string]bool{}
	return slices.DeleteFunc(expressions, func(e Expression) bool {
		e.Place = ""
		facts := fmt.Sprint(e)
		repeated := seen[facts] && e.Text == ""
		seen[facts] = true
		return repeated
	})
}
