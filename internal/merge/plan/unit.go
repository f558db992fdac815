package plan

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
)

// InUnit says what holds for a plan's rows in a unit, which is a client's transaction of several.
type InUnit struct {
	// Refusal is set if they may be in none, and RowsRefusal if a statement with several may not be cut into them.
	Refusal, RowsRefusal error
	// SharesTime says that their now() is the flush's.
	SharesTime bool
	// ExactKey says that two of them update the same row only if their cells for the first of the Keys are equal.
	ExactKey bool
	// Waits says that one may wait for another transaction's row.
	Waits bool
	// Rises says that their values or effects may tell when they were written, as an ID from a sequence does.
	Rises bool
	// Slots has, by its name, each column that stores just what one slot holds.
	Slots map[string]int
	// TimesStatement says that they read the time of their statement, which is that of the unit only for its first.
	TimesStatement bool

	showsOrder bool // Rises, other than by their own sequences
}

const hintByItself = "Send each row by itself, in autocommit."

var timelessFunctions = append([]string{"random"}, idMakers...)

func (b *builder) buildInUnit() {
	p := &b.plan
	u := InUnit{SharesTime: b.sharesTime, ExactKey: b.exactKey != nil && b.UTF8}
	for _, f := range b.Names.Functions {
		u.TimesStatement = u.TimesStatement || f.Name == "statement_timestamp"
		u.showsOrder = u.showsOrder || f.Effect() == catalog.Fresh && !slices.Contains(timelessFunctions, f.Name)
	}
	u.showsOrder = u.showsOrder || p.Code != nil
	u.Slots = map[string]int{}
	for _, c := range b.row {
		if c.direct && !c.changed && c.base.modifier < 0 && p.Conflict == NoClause {
			u.Slots[c.Name] = c.slots[0]
		}
	}
	u.Rises = u.showsOrder || len(p.Sequences) > 0
	u.Waits = p.Conflict != NoClause || p.Code != nil || len(b.Table.ForeignKeys) > 0 || b.Table.UnlistedKeys ||
		slices.ContainsFunc(b.Table.Keys, func(k catalog.Key) bool { return !b.isNew(k) })
	switch {
	case p.OncePerKey, p.MaySkip() && !p.SkipIsAnswer:
		u.Refusal = refuse(hintByItself, "it is one of several rows, and may have to run apart from others with its key or time")
	case p.Conflict != NoClause && b.Table.OneSnapshot:
		u.Refusal = refuse(hintByItself, "it is one of several rows and has a conflict clause, and transactions are REPEATABLE READ")
	case p.Conflict == DoUpdate && !u.ExactKey: // the server refuses a statement that has a key twice
		u.RowsRefusal = refuse("Use a key of integers, UUIDs or plain text, and leave it out of SET.", "it upserts several rows by a key of which two spellings may be equal")
	case p.Code != nil && len(p.Code.Read) > 0: // one statement has one snapshot
		u.RowsRefusal = refuse(hintByItself, "it has several rows, and looks values up for them")
	default:
		u.RowsRefusal = b.vetOrderOfRows()
	}
	p.InUnit = u
}

// vetOrderOfRows looks for what would show that rows have not been in one statement. There the values in VALUES are computed
// before a row's other defaults, and AFTER triggers fire behind the last row.
func (b *builder) vetOrderOfRows() error {
	drawing := slices.DeleteFunc(slices.Clone(b.row), func(c *column) bool { return len(c.draws) == 0 })
	if len(drawing) > 1 {
		return refuse(hintByItself, "it has several rows, each of which draws from sequences for several columns")
	}
	for _, t := range b.triggers() {
		if !t.ForRow || t.Transitions {
			return refuse(hintByItself, "it has several rows, and trigger %s sees all of them at once", t.Name)
		}
	}
	if i := slices.IndexFunc(b.Names.Functions, catalog.Function.Acts); i >= 0 {
		return refuse(hintByItself, "it has several rows, and function %s does more than compute", b.Names.Functions[i].Name)
	}
	return nil
}

func overlap(a, b []uint32) bool {
	return slices.ContainsFunc(a, func(oid uint32) bool { return slices.Contains(b, oid) })
}

// Independent reports whether rows of two plans give the same in either order, as long as each finds its parents.
func (p *Plan) Independent(q *Plan) bool {
	s, t := p.Table, q.Table
	shared := func(a Sequence) bool {
		return slices.ContainsFunc(q.Sequences, func(b Sequence) bool { return a.OID == b.OID })
	}
	return !p.InUnit.showsOrder && !q.InUnit.showsOrder && s.OID != t.OID && !slices.ContainsFunc(p.Sequences, shared) &&
		!s.Partition && !t.Partition && !s.UnlistedKeys && !t.UnlistedKeys
}

// MayAddParent reports whether a row of p may be the one that a foreign key looks for.
func (p *Plan) MayAddParent(k *catalog.ForeignKey) bool {
	return !p.Keyed() && slices.Contains(p.Table.Members, k.Parent)
}

// MisledBy returns the guards that may object to a good row, since they run before that of another plan in its unit is written.
func (p *Plan) MisledBy(q *Plan) (guards Guards) {
	written := func(k catalog.ForeignKey) bool {
		return q.MayAddParent(&k) || q.Code != nil && slices.Contains(q.Code.Written, k.Parent)
	}
	if slices.ContainsFunc(p.Table.ForeignKeys, written) {
		guards |= GuardParents
	}
	if q.Keyed() && q.Table.OID == p.Table.OID {
		guards |= GuardKeys
	}
	return guards
}
