package plain

import (
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
)

// followed has the strands that one question has led to, so that it asks about each once. If it has direct, it leaves out all that is loose.
type followed map[strand]bool

var direct = strand{spring: spring{kind: theDefault}, through: ^taint(0)}

// withoutTimes are types that can take no time as it is, nor as a text or in a document.
var withoutTimes = []uint32{pgtype.BoolOID, pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.NumericOID, pgtype.Float4OID, pgtype.Float8OID, pgtype.UUIDOID}

// valuesOf returns what the row may insert into a column, before any trigger.
func (j *lateJudge) valuesOf(r *row, name string) []origins {
	c, place := r.column(name)
	values := slices.Concat(r.inserted[name], r.inserted[numbered(place)])
	for _, before := range r.newAfter {
		if c.name == "" || r.renamed != nil {
			values = append(values, from(newColumn, star))
		} else if place > before {
			values = append(values, from(newColumn, ordinal(place-before)))
		}
	}
	if (len(values) == 0 || r.renamed != nil || r.newAfter != nil) && r.inserted != nil {
		values = slices.Concat(values, r.renamed, []origins{from(theDefault, "")})
	}
	return j.withDefault(r, c, slices.Concat(values, r.inserted[star]))
}

// withDefault puts a column's default, or else its domain's, in the places of DEFAULT.
func (j *lateJudge) withDefault(r *row, c column, values []origins) []origins {
	for i, o := range values {
		if !o.isOnly(theDefault) {
			continue
		}
		own, has := r.defaults[c.name]
		for n := 0; !has && c.ownType != 0 && n < len(j.verdict.objects); n++ {
			own, has = j.verdict.objects[n].layout.domains[c.ownType]
		}
		if values[i] = own; c.identity {
			values[i] = from(newID, "")
		}
	}
	return values
}

func (j *lateJudge) byTriggers(r *row, name string) origins {
	if !r.fires {
		return nil
	}
	return slices.Concat(j.defined[spring{newColumn, name}], j.defined[spring{newColumn, star}])
}

func (j *lateJudge) inserts(r *row, name string, seen followed) taint {
	return j.lands(r, name, j.valuesOf(r, name), seen)
}

func (j *lateJudge) updates(r *row, name string, seen followed) taint {
	if len(r.updated) == 0 {
		return 0
	}
	c, _ := r.column(name)
	values := slices.Concat(r.updated[name], r.updated[star])
	if c.generated {
		values = append(values, r.defaults[name])
	}
	values = j.withDefault(r, c, values)
	for i, o := range values { // a column that the clock only chooses for holds no time
		values[i] = o.without(func(s strand) bool { return s.through&chooses != 0 })
	}
	return j.lands(r, name, values, seen)
}

// lands returns what becomes of some values in a column, and of what triggers give it.
func (j *lateJudge) lands(r *row, name string, values []origins, seen followed) (t taint) {
	for _, o := range append(values, j.byTriggers(r, name)) {
		t |= j.follow(r, o, 0, seen)
	}
	switch c, _ := r.column(name); {
	case t&clocked == 0, c.sort == catalog.Date:
		return 0
	case c.sort == catalog.WholeSeconds, c.name == "":
		t |= cut
	case c.sort == catalog.RoundedTime:
		t |= trimmed
	case t&cut == 0 && slices.Contains(withoutTimes, c.given): // no time goes there as it is
		return 0
	}
	return t &^ stored
}

// follow leads a value to the clock, and to the columns that are stamped.
func (j *lateJudge) follow(r *row, o origins, through taint, seen followed) (all taint) {
	for _, s := range o {
		if s.through&cut != 0 {
			s.through |= through &^ taken
		} else {
			s.through |= through
		}
		if j.steps++; seen[s] && s.kind != theClock && s.kind != aSpan || j.steps > maxSteps {
			continue
		}
		seen[s] = true
		var t taint
		switch s.kind {
		case theClock:
			t = clocked
		case aSpan:
			t = max(spanned, s.through&backwards)
		case newColumn:
			t = j.written(r, s.name, seen)
		case aResult:
			t = j.follow(r, j.defined[s.spring], s.through, seen)
		case aField:
			if s.through&taken == 0 {
				t = j.follow(r, j.defined[s.spring], s.through, seen)
			}
		case anArgument:
			if t = j.follow(r, j.defined[s.spring], s.through, seen); t == 0 && !strings.ContainsAny(s.name, "#*") {
				t = spanned
			}
		case anAssigned:
			if t = j.follow(r, j.defined[spring{aName, s.name}], s.through, seen); j.into[s.name] {
				t |= j.followLoose(r, s.through, seen)
			}
		case anUncalled:
			if !j.called[s.name] {
				t = j.followLoose(r, s.through, seen) | j.follow(r, j.shown, s.through, seen)
			}
		case aName, anAlias:
			t = j.followName(r, strand{spring{aName, s.name}, s.through}, seen)
		case newID, theDefault:
		}
		if all |= t; t&clocked != 0 {
			all |= s.through &^ taken
		}
	}
	return all
}

func (j *lateJudge) followName(r *row, s strand, seen followed) taint {
	definition, isDefined := j.defined[s.spring]
	t, others := j.follow(r, definition, s.through, seen), j.follow(r, j.unpacked[s.name], s.through&^taken, seen)
	if !seen[direct] {
		if others |= j.followLoose(r, s.through, seen); j.listed[s.name] {
			others |= j.follow(r, j.aliased, s.through, seen)
		}
		if j.listed[s.name] && s.name != star {
			others |= j.follow(r, j.rowFields, s.through&^taken, seen)
		}
		if j.returns {
			others |= j.written(r, s.name, seen)
		}
	}
	if j.rounded[s.name] && (t&clocked != 0 || j.into[s.name] && others&clocked != 0) {
		t |= cut
	}
	if others&clocked == 0 && (isDefined || j.stamps[s.name] != 0) { // a span that is only loose makes no lease
		others &^= spanned | backwards
	}
	switch others &^= chooses; {
	case j.stamps[s.name] != 0:
		t |= stored
	case j.isColumn(s.name):
		others &^= stored
		fallthrough
	default:
		if !isDefined && others&clocked == 0 {
			t |= spanned
		}
	}
	return t | others
}

func (j *lateJudge) followLoose(r *row, through taint, seen followed) taint {
	all := strand{spring{kind: anUncalled}, through}
	if seen[all] || seen[direct] {
		return 0
	}
	seen[all] = true
	return j.follow(r, j.loose, through&^taken, seen)
}

func (j *lateJudge) isColumn(name string) bool {
	return slices.ContainsFunc(j.verdict.objects, func(o *object) bool { c, _ := o.layout.column(name); return c.name != "" })
}

// written returns the taint of a column of EXCLUDED or NEW, which may be that of any write that has such a row. One that is numbered is the row's own.
func (j *lateJudge) written(own *row, name string, seen followed) (all taint) {
	isOwn := name != "" && name[0] == '#'
	for _, r := range j.rows {
		if r != own && (isOwn || seen[direct] || len(r.updated) == 0 && !r.fires && !j.returns) {
			continue
		}
		for _, c := range r.columns {
			if name == star || name == c.name || isOwn && name == numbered(c.number) || r.fires && r.isAt(c, name) {
				if all |= j.inserts(r, c.name, seen); r.fires || j.returns || isOwn {
					all |= j.updates(r, c.name, seen)
				}
			}
		}
		if len(r.columns) == 0 {
			all |= j.inserts(r, name, seen)
		}
	}
	return all
}
