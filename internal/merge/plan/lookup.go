package plan

import (
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/merge/value"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// A statement or function may look a row up by its key, in a table that nothing in its flush writes. A flush hides what it
// writes from the others for far longer than a lone write does, so a test such as NOT EXISTS on that would seldom hold.

const hintLookup = "Look the row up by a whole unique key, or do that in the application."

// Sources returns the text of its look-ups that the statement for many rows lacks.
func (p *Plan) Sources() string { return p.with + p.lookup }

// Lookups lists those of a statement.
func Lookups(insert *sqltext.Insert) (all []sqltext.Lookup) {
	for _, e := range append(slices.Clip(insert.Values), insert.Source, insert.With) {
		all = append(all, e.Lookups...)
	}
	return all
}

func (b *builder) vetLookups() {
	for _, e := range b.Insert.Values {
		if e.Collapses {
			b.note(errCollapses)
		}
	}
	for _, l := range Lookups(b.Insert) {
		b.note(b.vetLookup(l))
	}
}

func (b *builder) vetLookup(l sqltext.Lookup) error {
	if b.plan.OwnOnly = true; b.plan.Code == nil {
		b.plan.Code = new(Code)
	}
	source := b.Names.Sources[l.Table]
	found := plain.Change{}
	for name, v := range l.Equal {
		if c := source.Column(name); c != nil && b.comparesAsIndex(c, b.Params[v.Param-1]) {
			found.Equal = append(found.Equal, plain.Equality{Column: name})
		}
	}
	// Any other name could be a function of the whole row.
	unknown := func(ref sqltext.ColumnRef) bool {
		return source.Column(ref.Name) == nil || ref.Schema != "" || ref.Table != "" && ref.Table != l.Alias
	}
	// Alone, a cast would fail although no row is there to test.
	converted := func(v sqltext.Plain) bool {
		return slices.ContainsFunc(b.castTypes(v.Casts), func(t uint32) bool { return t != b.Params[v.Param-1] })
	}
	switch {
	case slices.ContainsFunc(l.Columns, unknown):
		return refuse("Name the table's columns.", "the query of %s names what is not one of its columns", source.Name)
	case slices.ContainsFunc(l.Values, converted):
		return refuse("Send the value as the type that it is cast to.", "the query of %s converts a parameter", source.Name)
	}
	if err := b.vetRead("the statement", source.Table, []plain.Change{found}); err != nil {
		return err
	}
	reader := &catalog.Function{Name: source.Name, Work: source.Work}
	if len(source.Work.Tables) > 0 || reader.Acts() || reader.Shares() {
		return refuse("Look the value up in the application, and send it.", "a policy or column of %s does more than compute, or reads the time", source.Name)
	}
	b.plan.ReadsSettings = b.plan.ReadsSettings || readsSettings(*reader)
	return b.vetWork(reader)
}

// comparesAsIndex reports whether = between a column and a type is the equality of its index. As floats, say, two bigints can be equal.
func (b *builder) comparesAsIndex(c *catalog.Column, typ uint32) bool {
	base := b.baseOf(c.Type, -1)
	text := func(oid uint32) bool { return oid == pgtype.TextOID || oid == pgtype.VarcharOID }
	foreign := func(oid uint32) bool { return oid >= catalog.FirstUserOID && oid != c.Type && oid != base.OID }
	standsIn := func(f catalog.Function) bool { // an extension's type has its own
		return f.Asked == "" && !f.BuiltIn && !slices.ContainsFunc(f.Types, foreign) && (base.OID < catalog.FirstUserOID || base.Kind != catalog.KindBase || f.Coded)
	}
	exact := value.IsInteger(base.OID) || base.OID == pgtype.NumericOID
	return (typ == c.Type || typ == base.OID || value.IsInteger(typ) && exact || text(typ) && text(base.OID)) && !slices.ContainsFunc(b.Names.Functions, standsIn)
}

// vetRead checks a table that is read with each of some conditions.
func (b *builder) vetRead(reader string, facts *catalog.Table, conditions []plain.Change) error {
	switch {
	case len(facts.Obstacles) > 0:
		return Obstacles(facts.Obstacles)[0]
	case facts.HasChildren || slices.ContainsFunc(conditions, func(c plain.Change) bool { return !findsOneRow(c, facts) }):
		return refuse(hintLookup, "%s reads %s", reader, facts.Name)
	case b.Table.OneSnapshot:
		return errOneSnapshot(reader, facts.Name)
	}
	b.plan.Code.Read, b.read = append(b.plan.Code.Read, facts.OID), append(b.read, facts)
	return nil
}

// vetReadsAgainstWrites refuses a statement that may write what it looks up. No other shape shares its flush.
func (b *builder) vetReadsAgainstWrites() error {
	written := slices.Clone(b.Table.Members)
	for _, oid := range b.plan.Code.Written {
		written = append(written, b.Names.Reached[oid].Members...)
	}
	for _, t := range b.read {
		if slices.ContainsFunc(t.Members, func(member uint32) bool { return slices.Contains(written, member) }) {
			return refuse("Use a unique key and ON CONFLICT, or RETURNING.", "it reads %s, and also writes it", t.Name)
		}
	}
	return nil
}

// buildSource writes a WITH, and the FROM and WHERE of INSERT .. SELECT. If those find no row, no value is computed and none is drawn.
func (b *builder) buildSource() {
	p := &b.plan
	var err error
	if b.Insert.With.LooksUp() {
		p.with, _, err = b.expression(b.Insert.With, nil, new([]int))
		b.note(err)
	}
	if !b.Insert.Source.LooksUp() {
		return
	}
	p.lookup, _, err = b.expression(b.Insert.Source, nil, new([]int))
	b.note(err)
	for _, c := range b.row {
		if c.direct && !b.holdsAny(c, c.base.OID) {
			b.witnessAssignment(c, c.sql)
		}
	}
	for _, s := range p.Sequences {
		b.mayDraw = append(b.mayDraw, s.OID)
	}
	p.Sequences, p.Code.Drops, b.drawsEarly = nil, true, true
}
