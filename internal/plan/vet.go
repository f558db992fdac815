package plan

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"pgcarpool/internal/catalog"
	"pgcarpool/internal/sqltext"
)

const hintBuiltIn = "Use only built-in functions that read no table and change nothing, or compute the value in the application."

const tsqueryOID = 3615

var errSearchQuery = refuse("", "it may read a text search query, which can draw a notice")

// effect returns the strongest effect among the functions that asked led to,
// and the name of one that has it.
func (b *builder) effect(asked ...string) (effect catalog.Effect, name string) {
	for _, f := range b.Names.Functions {
		if slices.Contains(asked, f.Asked) && f.Effect() >= effect {
			effect, name = f.Effect(), f.Name
		}
	}
	return effect, name
}

// calls counts the calls that a stored expression makes to the function of that name.
func (b *builder) calls(e *catalog.Expression, name string) (n int) {
	for _, oid := range e.Calls {
		if _, called := b.effect(strconv.Itoa(int(oid))); called == name {
			n++
		}
	}
	return n
}

// vetFacts checks that the parts of the input fit together, which the other steps rely on.
// Each was read in a transaction of its own, so DDL may have come between them.
func (b *builder) vetFacts() error {
	noColumn := func(name string) bool { return b.Table.Column(name) == nil }
	noType := func(oid uint32) bool { return b.Names.Types[oid] == nil }
	untyped := func(c catalog.Column) bool { return noType(c.Type) }
	if len(b.Insert.Values) > len(b.Table.Columns) || slices.ContainsFunc(b.Insert.Columns, noColumn) ||
		slices.ContainsFunc(b.Params, noType) || slices.ContainsFunc(b.Table.Columns, untyped) {
		return catalog.ErrChanging
	}
	return nil
}

func (b *builder) vetTable() error {
	if len(b.Table.Obstacles) > 0 {
		return refuse("Rows of one statement would see each other here. Remove the cause if the table can do without it.",
			"%s", b.Table.Obstacles[0])
	}
	if effect, name := b.effect(""); effect > catalog.Pure {
		return refuse(hintBuiltIn, "an operator, cast or domain may call function %s", name)
	}
	if b.Names.Types[tsqueryOID] != nil {
		return errSearchQuery
	}
	for i := range b.Table.Expressions {
		e := &b.Table.Expressions[i]
		if e.Column != 0 {
			continue // a default is vetted only if the row uses it
		}
		if _, err := b.vetStored(e, 0); err != nil {
			return err
		}
	}
	return nil
}

// A custom setting is part of the shape. A built-in one may be set otherwise for a flush.
var customSetting = regexp.MustCompile(`current_setting\('[^'.]+\.[^']+'::text[,)]`)

// vetStored checks an expression of the table, which may draw once from each of so many sequences.
func (b *builder) vetStored(e *catalog.Expression, sequences int) (catalog.Effect, error) {
	var asked []string
	for _, oid := range e.Calls {
		asked = append(asked, strconv.Itoa(int(oid)))
	}
	effect, name := b.effect(asked...)
	switch draws := b.calls(e, "nextval"); {
	case effect == catalog.Unsafe:
		return 0, refuse(hintBuiltIn, "%s calls function %s", e.Place, name)
	case e.Subquery:
		return 0, refuse("A subquery would not see the batch's earlier rows. Remove it.", "%s has a subquery", e.Place)
	case b.calls(e, "current_setting") != len(customSetting.FindAllString(e.Text, -1)):
		return 0, refuse("Read only custom settings, by a constant name.", "%s reads a setting", e.Place)
	case draws != sequences || draws > 0 && e.Lazy:
		return 0, refuse("Call nextval once, on a constant, in the column's own default.", "%s calls nextval in a way that cannot be followed", e.Place)
	case e.Clock:
		return max(effect, catalog.Shared), nil
	}
	return effect, nil
}

// vetCalls checks the functions in one of the client's expressions.
func (b *builder) vetCalls(e sqltext.Expr) (catalog.Effect, error) {
	if slices.Contains(e.Operators, "@@") {
		return 0, errSearchQuery
	}
	var asked []string
	for _, f := range e.Funcs {
		// A type's name before a literal is a cast, but before a parameter it may be a function.
		isType := b.Names.TypeNames[f.String()] != 0 && len(e.Params) > 0 && slices.Max(e.Params) > b.ClientParams
		if _, name := b.effect(f.Name); name == "" || isType {
			return 0, refuse("Write the cast with ::.", "%s is a cast written as a call", f)
		}
		asked = append(asked, f.Name)
	}
	effect, name := b.effect(asked...)
	if effect == catalog.Unsafe {
		return 0, refuse(hintBuiltIn, "the statement calls function %s", name)
	}
	return effect, nil
}

// otherColumns may be named beside the table's own.
var otherColumns = []string{"*", "xmin", "xmax", "ctid", "tableoid"}

func (b *builder) vetStatement() error {
	if b.Insert.Overriding == "USER" {
		return refuse("Leave the column out.", "the statement has OVERRIDING USER VALUE")
	}
	for _, e := range tail(b.Insert) {
		if _, err := b.vetCalls(e); err != nil {
			return err
		}
		if len(e.Sequences) > 0 {
			return refuse("Draw the value in VALUES.", "nextval is called outside VALUES")
		}
		for _, ref := range e.Columns {
			// Any other name could be a function of the whole row.
			if b.Table.Column(ref.Name) == nil && !slices.Contains(otherColumns, ref.Name) {
				return refuse("Name the table's columns.", "%s is not a column", strings.TrimPrefix(ref.Table+"."+ref.Name, "."))
			}
		}
	}
	return nil
}
