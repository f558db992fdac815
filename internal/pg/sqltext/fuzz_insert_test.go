//go:build cgo

package sqltext

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
)

// FuzzParseInsert demands that an Insert, written out again, parses to the tree of the text it came from,
// and that each Expr lists exactly the parameters, calls, operators, columns and casts in its part of that tree.
func FuzzParseInsert(f *testing.F) {
	seed(f)
	f.Fuzz(checkInsert)
}

func checkInsert(t *testing.T, input string, choices []byte) {
	_, lifted, insert, ok := accepted(input, choices)
	if !ok {
		return
	}
	want, err := oracleParse(t, string(lifted.Text))
	if err != nil {
		t.Fatalf("%q: accepted, but the server says: %v", lifted.Text, err)
	}
	walk(want, func(n node) { // an Insert has no labels
		for _, item := range append(items(n, "returningList"), items(n, "SelectStmt", "targetList")...) {
			delete(child(item, "ResTarget"), "name")
		}
	})
	if got, err := oracleParse(t, rewrite(insert)); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("%q was read as %q: %v", lifted.Text, rewrite(insert), err)
	}
	for _, e := range insert.Values {
		checkExpr(t, e, true)
	}
	for _, e := range insert.Returning {
		checkExpr(t, e, false)
	}
	if c := insert.Conflict; c != nil {
		for _, a := range c.Set {
			checkExpr(t, a.Value, false)
		}
		if c.Where != nil {
			checkExpr(t, *c.Where, false)
		}
		checkTarget(t, c, child(want, "InsertStmt", "onConflictClause", "infer"))
	}
}

func joinWith[T any](list []T, show func(T) string) string {
	var parts []string
	for _, item := range list {
		parts = append(parts, show(item))
	}
	return strings.Join(parts, ", ")
}

func rewrite(in *Insert) string {
	sql := "insert into " + in.Table.String()
	if in.Alias != "" {
		sql += " as " + QuoteIdent(in.Alias)
	}
	if in.Columns != nil {
		sql += " (" + joinWith(in.Columns, QuoteIdent) + ")"
	}
	if in.Overriding != "" {
		sql += " overriding " + in.Overriding + " value"
	}
	switch {
	case len(in.Values) == 0:
		sql += " default values"
	case in.Select:
		sql += " select " + joinWith(in.Values, exprText)
	default:
		sql += " values (" + joinWith(in.Values, exprText) + ")"
	}
	if c := in.Conflict; c != nil && !c.Update {
		sql += " on conflict " + exprText(c.Target) + " do nothing"
	} else if c != nil {
		sql += " on conflict " + exprText(c.Target) + " do update set " +
			joinWith(c.Set, func(a Assignment) string { return QuoteIdent(a.Column) + " = " + exprText(a.Value) })
		if c.Where != nil {
			sql += " where " + exprText(*c.Where)
		}
	}
	if in.Returning != nil {
		sql += " returning " + joinWith(in.Returning, exprText)
	}
	return sql
}

func checkTarget(t *testing.T, c *Conflict, infer node) {
	var columns []string
	for _, element := range items(infer, "indexElems") {
		columns = append(columns, lookup[string](element, "IndexElem", "name"))
	}
	if infer["whereClause"] != nil || slices.Contains(columns, "") {
		columns = nil
	}
	if !slices.Equal(c.Columns, columns) || c.Constraint != lookup[string](infer, "conname") {
		t.Fatalf("%s: columns %q and constraint %q", exprText(c.Target), c.Columns, c.Constraint)
	}
}

func checkExpr(t *testing.T, e Expr, inRow bool) {
	text := exprText(e)
	tree, err := oracleParse(t, "select "+text)
	if err != nil {
		t.Fatalf("%s: %v", text, err)
	}
	root := child(items(tree, "SelectStmt", "targetList")[0], "ResTarget", "val")
	if e.Default != (root["SetToDefault"] != nil) {
		t.Fatalf("%s: Default is %v", text, e.Default)
	}
	want := oracleContents(t, root, inRow)
	got := contents(e)
	if slices.Sort(got); !slices.Equal(got, want) {
		t.Fatalf("%s:\n got %q\nwant %q", text, got, want)
	}
	if (e.Column != nil) != (root["ColumnRef"] != nil) {
		t.Fatalf("%s: Column is %v", text, e.Column)
	}
	checkConstants(t, e, root, inRow)
	casts := 0
	for ; root["TypeCast"] != nil; casts++ {
		root = child(root, "TypeCast", "arg")
	}
	param := int(lookup[float64](root, "ParamRef", "number"))
	if inRow && (e.Plain != nil) != (param > 0) || e.Plain != nil && (e.Plain.Param != param || len(e.Plain.Casts) != casts) {
		t.Fatalf("%s: Plain is %+v", text, e.Plain)
	}
	if e.Nextval != "" && (casts > 0 || !strings.HasSuffix(dotted(lookup[any](root, "FuncCall", "funcname")), "nextval")) {
		t.Fatalf("%s: Nextval is %q", text, e.Nextval)
	}
}

// checkConstants demands that each constant is an expression, and that outside the row every largest subtree with a parameter and no column is one.
func checkConstants(t *testing.T, e Expr, root node, inRow bool) {
	var constants []node
	for _, c := range e.Constants {
		tree, err := oracleParse(t, "select "+exprText(c.Expr))
		if err != nil {
			t.Fatalf("%s: constant %s: %v", exprText(e), exprText(c.Expr), err)
		}
		constants = append(constants, child(items(tree, "SelectStmt", "targetList")[0], "ResTarget", "val"))
	}
	has := func(tree any, kind string) (found bool) {
		walk(tree, func(n node) { found = found || n[kind] != nil })
		return found
	}
	var visit func(tree any)
	visit = func(tree any) {
		n := child(tree)
		isExpression := slices.ContainsFunc(strings.Fields("ParamRef FuncCall A_Expr TypeCast NullTest BooleanTest CaseExpr CoalesceExpr MinMaxExpr"),
			func(kind string) bool { return n[kind] != nil })
		switch {
		case slices.ContainsFunc(constants, func(c node) bool { return reflect.DeepEqual(c, n) }):
			return
		case isExpression && has(n, "ParamRef") && !has(n, "ColumnRef"):
			t.Fatalf("%s: %v is not among the constants", exprText(e), n)
		}
		for _, v := range append(slices.Collect(maps.Values(n)), items(tree)...) {
			visit(v)
		}
	}
	if !inRow {
		visit(root)
	}
}

// contents lists what an Expr says that it holds. Signs are left out, since the parser folds some into numbers.
func contents(e Expr) (found []string) {
	qualified := func(a, b string) string {
		if a == "" {
			return b
		}
		return a + "." + b
	}
	for _, n := range e.Params {
		found = append(found, fmt.Sprint("$", n))
	}
	for _, f := range e.Funcs {
		found = append(found, "call "+qualified(f.Schema, f.Name))
	}
	for _, op := range e.Operators {
		if op != "-" {
			found = append(found, "operator "+op)
		}
	}
	for _, c := range e.Columns {
		found = append(found, "column "+qualified(qualified(c.Schema, c.Table), c.Name))
	}
	for _, typ := range e.Types {
		if typ.Modified {
			found = append(found, "modified type")
		}
	}
	return found
}

var oracleValueFunctions = map[string]string{
	"SVFOP_CURRENT_ROLE": "current_user", "SVFOP_CURRENT_USER": "current_user", "SVFOP_USER": "current_user",
	"SVFOP_SESSION_USER": "session_user", "SVFOP_CURRENT_CATALOG": "current_database", "SVFOP_CURRENT_SCHEMA": "current_schema",
}

// The nodes that may appear anywhere, and those that may appear only outside VALUES.
var (
	rowNodes = strings.Fields("ParamRef FuncCall A_Expr TypeCast SQLValueFunction A_ArrayExpr SetToDefault String Integer A_Const " +
		"BoolExpr NullTest BooleanTest CaseExpr CaseWhen CoalesceExpr MinMaxExpr List")
	otherNodes = strings.Fields("ColumnRef A_Star RowExpr")
)

func oracleContents(t *testing.T, root node, inRow bool) (found []string) {
	walk(root, func(n node) {
		for kind, body := range n {
			switch {
			case kind[0] >= 'a':
			case !slices.Contains(rowNodes, kind) && (inRow || !slices.Contains(otherNodes, kind)):
				t.Fatalf("an accepted expression has a %s", kind)
			case kind == "ParamRef":
				found = append(found, fmt.Sprint("$", lookup[float64](body, "number")))
			case kind == "FuncCall":
				found = append(found, "call "+dotted(lookup[any](body, "funcname")))
			case kind == "SQLValueFunction":
				name, ok := oracleValueFunctions[lookup[string](body, "op")]
				if !ok {
					name = "now"
				}
				found = append(found, "call pg_catalog."+name)
			case kind == "A_Expr" && dotted(lookup[any](body, "name")) != "-":
				found = append(found, "operator "+dotted(lookup[any](body, "name")))
			case kind == "CaseExpr" && child(body, "arg") != nil:
				found = append(found, "operator =")
			case kind == "ColumnRef":
				found = append(found, "column "+dotted(lookup[any](body, "fields")))
			case kind == "TypeCast" && (items(body, "typeName", "typmods") != nil):
				found = append(found, "modified type")
			}
		}
	})
	slices.Sort(found)
	return found
}
