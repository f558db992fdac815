package plan

import (
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

const hintBuiltIn = "Use only built-in functions that read no table and change nothing, or compute the value in the application."

const hintStored = "Use only functions that read no table and change nothing: built-in ones, or your own in SQL or PL/pgSQL."

const tsqueryOID = 3615

var errCollapses = refuse("Put the column first, or compute that part in the application.", "the server could compute an expression with a column ahead of time, for some values")

var errSearchQuery = refuse("Store the query as text.", "it may read a text search query, which can draw a notice")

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

// hasEffect reports whether any of the functions that asked led to has just that effect.
func (b *builder) hasEffect(effect catalog.Effect, asked ...string) bool {
	return slices.ContainsFunc(b.Names.Functions, func(f catalog.Function) bool {
		return slices.Contains(asked, f.Asked) && f.Effect() == effect
	})
}

// askedBy returns the names under which a stored expression's calls were asked about.
func askedBy(e *catalog.Expression) []string { return decimal(e.Calls) }

func decimal(oids []uint32) (asked []string) {
	for _, oid := range oids {
		asked = append(asked, strconv.Itoa(int(oid)))
	}
	return asked
}

func funcNames(e sqltext.Expr) (names []string) {
	for _, f := range e.Funcs {
		names = append(names, f.Name)
	}
	return names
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
	for _, source := range b.Names.Sources {
		if slices.ContainsFunc(source.Columns, func(c catalog.Column) bool { return b.Names.Types[c.Type] == nil }) {
			return catalog.ErrChanging
		}
	}
	noColumn := func(name string) bool { return b.Table.Column(name) == nil }
	noType := func(oid uint32) bool { return b.Names.Types[oid] == nil }
	untyped := func(c catalog.Column) bool { return noType(c.Type) }
	if b.Insert.Call == nil && len(b.Insert.Values) > len(b.Table.Columns) || slices.ContainsFunc(b.Insert.Columns, noColumn) ||
		slices.ContainsFunc(b.Params, noType) || slices.ContainsFunc(b.Table.Columns, untyped) ||
		slices.ContainsFunc(b.triggers(), func(t *catalog.Trigger) bool { return b.functionOf(t) == nil }) {
		return catalog.ErrChanging
	}
	return nil
}

func (b *builder) vetTable() {
	b.refusals = Obstacles(b.Table.Obstacles)
	if effect, name := b.effect(""); effect > catalog.Pure {
		b.note(refuse(hintBuiltIn, "an operator or a cast may call function %s", name))
	}
	for _, f := range b.Names.Functions { // a plan finds these by their spelling, and puts its own in their place
		if !f.BuiltIn && (sqltext.IsClockFunction(f.Name) || f.Name == "nextval") {
			b.note(refuse("Give the function another name.", "the name %s may stand for a function that is not built in", f.Name))
		}
	}
	if b.Names.Types[tsqueryOID] != nil {
		b.note(errSearchQuery)
	}
	for _, e := range b.rules() {
		b.note(b.vetStored(e, 0))
	}
	b.vetKept()
	if e := b.Names.KeptUnlisted(); e != nil {
		b.note(refuse(hintResult, "%s computes a constant from the catalog, and a backend keeps it for all clients", e.Place))
	}
	b.plan.Unlisted = b.Names.HoldsUnlisted(b.Table)
}

// rules lists the stored expressions that any row may run. A default is vetted only if the row uses it.
func (b *builder) rules() (all []*catalog.Expression) {
	for i := range b.Table.Expressions {
		if e := &b.Table.Expressions[i]; e.Column == 0 {
			all = append(all, e)
		}
	}
	for _, t := range b.triggers() {
		all = append(all, &t.When)
	}
	for _, oid := range slices.Sorted(maps.Keys(b.Names.Types)) {
		for i := range b.Names.Types[oid].Rules {
			all = append(all, &b.Names.Types[oid].Rules[i])
		}
	}
	return all
}

var namedSetting = regexp.MustCompile(`current_setting\('([^']+)'::text[,)]`)

// clientsSettings counts e's reads of settings that are part of the shape.
func clientsSettings(e *catalog.Expression) (n int) {
	for _, read := range namedSetting.FindAllStringSubmatch(e.Text, -1) {
		if sqltext.IsClientsSetting(read[1]) {
			n++
		}
	}
	return n
}

// foldsTimed reports whether e could fix, for a statement or a prepared plan, a result that is right for only one time or zone.
func (b *builder) foldsTimed(e *catalog.Expression) bool {
	return slices.ContainsFunc(b.Names.Functions, func(f catalog.Function) bool { return f.Timed() && slices.Contains(decimal(e.MayFold()), f.Asked) })
}

// vetStored checks an expression of the table, which depends on so many sequences. It may draw once.
func (b *builder) vetStored(e *catalog.Expression, sequences int) error {
	if e.Column == 0 {
		b.vetCode(askedBy(e), inRule, e.Place)
	} else {
		b.vetCode(askedBy(e), inValue, e.Place)
	}
	effect, name := b.effect(askedBy(e)...)
	switch draws := b.calls(e, "nextval"); {
	case effect == catalog.Unsafe:
		return refuse(hintStored, "%s calls function %s", e.Place, name)
	case b.foldsTimed(e):
		return refuse("Write the function's expression in its place.", "%s calls an IMMUTABLE function that may depend on the time zone", e.Place)
	case e.RowOperator:
		return refuse("Compare the columns one by one.", "%s compares rows with an operator that is not built in", e.Place)
	case e.Subquery:
		return refuse("A subquery would not see the batch's earlier rows. Remove it.", "%s has a subquery", e.Place)
	case e.Unknown != "":
		return refuse("Write it with functions, operators, casts and CASE.", "%s has syntax that pgcarpool does not know: %s", e.Place, e.Unknown)
	case b.calls(e, "current_setting") != clientsSettings(e):
		return refuse("Read only custom settings, by a constant name.", "%s reads a setting", e.Place)
	case draws != sequences || draws > 1 || draws > 0 && e.Lazy:
		return refuse("Call nextval once, on a constant, in the column's own default.", "%s calls nextval in a way that cannot be followed", e.Place)
	case e.SystemID:
		return b.shows("%s reads a transaction ID, which the rows of a transaction share", e.Place)
	case effect == catalog.Transaction:
		return b.shows("%s calls function %s, whose result the rows of a transaction share", e.Place, name)
	}
	return nil
}

// vetCalls checks the functions in one of the client's expressions.
func (b *builder) vetCalls(e sqltext.Expr, at site) error {
	b.vetClientCode(funcNames(e), at, len(e.Params) > 0)
	if slices.Contains(e.Operators, "@@") {
		return errSearchQuery
	}
	for i, f := range e.Funcs {
		// The planner drops a call that is combined with a NULL.
		acts := func(meant catalog.Function) bool { return meant.Asked == f.Name && meant.Acts() }
		if at == inValue && (i > 0 || !e.IsCall) && slices.ContainsFunc(b.Names.Functions, acts) {
			return refuse("Call it as a column's whole value.", "function %s does more than compute, and is called where it may be left out", f.Name)
		}
		// A type's name before a literal is a cast, but before a parameter it may be a function.
		isType := b.Names.TypeNames[f.String()] != 0 && len(e.Params) > 0 && slices.Max(e.Params) > b.ClientParams
		if _, name := b.effect(f.Name); name == "" || isType {
			return refuse("Write the cast with ::.", "%s is a cast written as a call", f)
		}
	}
	switch effect, name := b.effect(funcNames(e)...); effect {
	case catalog.Unsafe:
		return refuse(hintBuiltIn, "the statement calls function %s", name)
	case catalog.Transaction:
		return b.shows("the statement calls function %s, whose result the rows of a transaction share", name)
	}
	return nil
}

var comparisons = []string{"=", "<>", "<", ">", "<=", ">="}

// otherColumns may be named beside the table's own.
var otherColumns = []string{"*", "xmin", "xmax", "ctid", "tableoid"}

func (b *builder) vetStatement() {
	if b.Insert.Overriding == "USER" {
		b.note(refuse("Leave the column out.", "the statement has OVERRIDING USER VALUE"))
	}
	draws := 0
	for _, e := range b.Insert.Values {
		// The planner drops a call that is combined with a NULL.
		if draws += len(e.Sequences); len(e.Sequences) > 0 && (e.Lazy || e.Nextval == "") || b.Insert.Select && draws > 1 {
			b.note(refuse("Draw one value, by itself.", "nextval is called where it may be left out or reordered"))
		}
	}
	for _, e := range tail(b.Insert) {
		b.note(b.vetCalls(e, inTail))
		if len(e.Sequences) > 0 {
			b.note(refuse("Draw the value in VALUES.", "nextval is called outside VALUES"))
		}
		if e.Collapses {
			b.note(errCollapses)
		}
		if e.HasRow && len(e.Operators) == 0 && slices.ContainsFunc(e.Params, func(n int) bool { return n > b.ClientParams && b.Params[n-1] == pgtype.TextOID }) {
			b.note(refuse("Send the value as a parameter.", "a row has a string or NULL, which as a literal has no type there"))
		}
		for _, ref := range e.Columns {
			// Any other name could be a function of the whole row.
			if b.Table.Column(ref.Name) == nil && !slices.Contains(otherColumns, ref.Name) {
				b.note(refuse("Name the table's columns.", "%s is not a column", strings.TrimPrefix(ref.Table+"."+ref.Name, ".")))
			}
		}
		// Testing xmax for zero is the usual way to tell an insert from an update, and shows nothing.
		compares := slices.ContainsFunc(e.Operators, func(op string) bool { return slices.Contains(comparisons, op) })
		showsID := slices.ContainsFunc(e.Columns, func(ref sqltext.ColumnRef) bool { return ref.Name == "xmin" || ref.Name == "xmax" && !compares })
		if showsID && !b.Shares {
			b.note(b.shows("the statement reads a transaction ID, which the rows of a transaction share"))
		}
	}
}
