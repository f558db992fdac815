//go:build cgo

package sqltext

import (
	"maps"
	"math/big"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
)

// FuzzLift demands that an accepted statement is valid, and that PostgreSQL parses its lifted text to the same
// tree, but for parameters that stand for the same constants with the same types.
func FuzzLift(f *testing.F) {
	seed(f)
	f.Fuzz(checkLift)
}

func checkLift(t *testing.T, input string, choices []byte) {
	sql, lifted, _, ok := accepted(input, choices)
	if !ok {
		return
	}
	want, err := oracleParse(t, sql)
	if err != nil {
		t.Fatalf("%q: accepted, but the server says: %v", sql, err)
	}
	got, err := oracleParse(t, string(lifted.Text))
	if err != nil {
		t.Fatalf("%q became %q: %v", sql, lifted.Text, err)
	}
	highest := 0
	walk(want, func(n node) { highest = max(highest, int(lookup[float64](n, "ParamRef", "number"))) })
	if lifted.Params != highest || !sameMeaning(lifted, want, got, false) {
		t.Fatalf("%q became %q with %d parameters and %s", sql, lifted.Text, lifted.Params, show(lifted.Literals))
	}
	var again Lifted
	if again.Lift([]byte(sql), Dialect{UTF8: true}, true) == nil && !reflect.DeepEqual(again.Literals, lifted.Literals) {
		t.Fatalf("%q: literals depend on the dialect", sql)
	}
}

// literalAt returns the literal that a tree stands for, if it is a lifted parameter.
func literalAt(l *Lifted, tree any) (Literal, bool) {
	if i := int(lookup[float64](tree, "ParamRef", "number")) - l.Params - 1; i >= 0 {
		return l.Literals[i], true
	}
	return Literal{}, false
}

// sameMeaning compares two trees. arrayCast says that they are the argument of a cast to an array type.
func sameMeaning(l *Lifted, original, lifted any, arrayCast bool) bool {
	array := child(original, "A_ArrayExpr")
	if lit, ok := literalAt(l, lifted); ok && array != nil {
		return sameArray(items(array, "elements"), lit, arrayCast)
	} else if ok {
		want, ok := oracleConstant(original)
		return ok && reflect.DeepEqual(want, lit)
	}
	if lit, ok := literalAt(l, child(lifted, "TypeCast", "arg")); ok && array != nil {
		return sameCastArray(items(array, "elements"), lit, child(lifted, "TypeCast", "typeName"))
	}
	switch original := original.(type) {
	case node:
		arrayCast = items(original, "typeName", "arrayBounds") != nil
		return maps.EqualFunc(original, child(lifted), func(a, b any) bool { return sameMeaning(l, a, b, arrayCast) })
	case []any:
		return slices.EqualFunc(original, items(lifted), func(a, b any) bool { return sameMeaning(l, a, b, false) })
	}
	return original == lifted
}

// oracleConstant gives a constant the type that the server's analysis would.
func oracleConstant(tree any) (Literal, bool) {
	c := child(tree, "A_Const")
	switch {
	case c["isnull"] == true:
		return Literal{}, true
	case c["sval"] != nil:
		return Literal{Type: 0, Value: append([]byte{}, lookup[string](c, "sval", "sval")...)}, true
	case c["bsval"] != nil:
		return Literal{Type: pgtype.BitOID, Value: []byte(lookup[string](c, "bsval", "bsval"))}, true
	case c["boolval"] != nil && lookup[bool](c, "boolval", "boolval"):
		return Literal{Type: pgtype.BoolOID, Value: []byte("t")}, true
	case c["boolval"] != nil:
		return Literal{Type: pgtype.BoolOID, Value: []byte("f")}, true
	case c["ival"] != nil:
		return Literal{Type: pgtype.Int4OID, Value: big.NewInt(int64(lookup[float64](c, "ival", "ival"))).Append(nil, 10)}, true
	case c["fval"] == nil:
		return Literal{}, false
	}
	text := strings.ReplaceAll(lookup[string](c, "fval", "fval"), "_", "")
	if n, ok := new(big.Int).SetString(text, 0); ok && strings.ContainsAny(text, "xXoObB") {
		text = n.String()
	}
	n, whole := new(big.Int).SetString(text, 10)
	switch {
	case !whole || !n.IsInt64():
		return Literal{Type: pgtype.NumericOID, Value: []byte(text)}, true
	case n.Int64() == int64(int32(n.Int64())):
		return Literal{Type: pgtype.Int4OID, Value: n.Append(nil, 10)}, true
	}
	return Literal{Type: pgtype.Int8OID, Value: n.Append(nil, 10)}, true
}

// sameArray reports whether lit holds the elements, and has the type that ARRAY[..] would give them.
func sameArray(elements []any, lit Literal, cast bool) bool {
	var values []string
	if pgtype.NewMap().Scan(pgtype.TextArrayOID, pgtype.TextFormatCode, lit.Value, &values) != nil || len(values) != len(elements) {
		return false
	}
	types := map[uint32]bool{}
	for i, element := range elements {
		want, ok := oracleConstant(element)
		if !ok || want.Value == nil || string(want.Value) != values[i] {
			return false
		}
		types[want.Type] = true
	}
	switch {
	case cast && len(types) > 1, (types[0] || types[pgtype.BoolOID]) && len(types) > 1, types[pgtype.BitOID]:
		return false
	case types[pgtype.NumericOID]:
		return lit.Type == pgtype.NumericArrayOID
	case types[pgtype.Int8OID]:
		return lit.Type == pgtype.Int8ArrayOID
	case types[pgtype.Int4OID]:
		return lit.Type == pgtype.Int4ArrayOID
	case types[pgtype.BoolOID]:
		return lit.Type == pgtype.BoolArrayOID
	case cast:
		return lit.Type == 0
	}
	return len(elements) > 0 && lit.Type == pgtype.TextArrayOID
}

// sameCastArray compares ARRAY['a'::t, ..] with $n::t[].
func sameCastArray(elements []any, lit Literal, arrayType node) bool {
	var bare []any
	for _, element := range elements {
		typ := child(element, "TypeCast", "typeName")
		if typ["arrayBounds"] != nil || typ["typmods"] != nil || !slices.Equal(names(typ["names"]), names(arrayType["names"])) {
			return false
		}
		bare = append(bare, child(element, "TypeCast", "arg"))
	}
	return arrayType["arrayBounds"] != nil && lit.Type == 0 && sameArray(bare, lit, true)
}

// names returns the parts of a qualified name, with "*" for a star.
func names(list any) (parts []string) {
	for _, part := range items(list) {
		if child(part, "A_Star") != nil {
			parts = append(parts, "*")
		} else {
			parts = append(parts, lookup[string](part, "String", "sval"))
		}
	}
	return parts
}

func dotted(list any) string { return strings.Join(names(list), ".") }
