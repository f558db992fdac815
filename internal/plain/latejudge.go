package plain

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// The rules go by columns. A write is at risk if:
//
//   - a key has a column that may get a time which is not known to keep its microseconds, and the insert could notice a duplicate;
//   - a condition has the clock and a column that the write stamps, and is not known to mean a lease or an expiry;
//   - or a condition finds rows by a rounded time, which is a key without an index.

const (
	// keySlack is the Slack under a key with a rounded time, and orderSlack that under a guard, where only the order of two writes matters.
	keySlack, orderSlack = 10 * time.Millisecond, 100 * time.Millisecond
	// trimmedGrain is the Grain of a column that keeps some decimals. That of any other rounded time counts as a second.
	trimmedGrain = 100 * time.Millisecond
)

// row is a write to some table.
type row struct {
	*storing
	*layout
	family  []relation // what may be its partitions
	fires   bool       // it has a NEW
	renamed []origins  // if it comes through a view, all that it inserts, since the columns' names may differ
}

func (j *lateJudge) judge() (found *Risk) {
	j.pairWrites()
	note := func(r *row, risk Risk, rest []string) {
		if risk.table = r.table; found != nil || len(j.writes) > 1 || !r.agreeIn(rest, &risk) {
			risk.Slack = 0
		}
		if found != nil {
			risk.Grain = max(risk.Grain, found.Grain)
		}
		found = &risk
	}
	if i := slices.IndexFunc(j.rows, j.isGuarded); i >= 0 {
		r := j.rows[i]
		if key := slices.IndexFunc(r.keys, func(k uniqueKey) bool { return k.computed == nil && !k.excludes && r.agreeIn(k.columns, new(Risk)) }); key >= 0 {
			note(r, Risk{Slack: orderSlack}, r.keys[key].columns)
		} else {
			found = new(Risk)
		}
	}
	for _, r := range j.rows {
		if r.inserted == nil || j.accumulates(r) {
			continue
		}
		for _, key := range r.keys {
			if !r.skipsUnder(key) && !j.mayNotice(r) {
				continue
			}
			if grain, rest := j.grainOf(r, key); grain > 0 {
				note(r, Risk{Grain: grain, Slack: keySlack}, rest)
			}
		}
	}
	switch {
	case found != nil:
		return found
	case (len(j.deleted) > 0 || slices.ContainsFunc(j.rows, func(r *row) bool { return !j.accumulates(r) })) && slices.ContainsFunc(j.conditions, j.findsByRoundedTime):
		return &Risk{Grain: time.Second}
	case j.steps > maxSteps:
		return new(Risk)
	}
	return nil
}

// accumulates reports whether nothing is lost if a write meets another row: it adds to that, and replaces only stamps.
func (j *lateJudge) accumulates(r *row) bool {
	isOther := func(o origins) bool { return !j.isClock(o) }
	return r.adds && !r.tested && !slices.ContainsFunc(r.replaced, func(name string) bool {
		c, _ := r.column(name)
		return slices.ContainsFunc(j.withDefault(r, c, slices.Clone(r.updated[name])), func(o origins) bool {
			if o.isOnly(newColumn) {
				return slices.ContainsFunc(j.valuesOf(r, o[0].name), isOther)
			}
			return isOther(o)
		})
	})
}

// isClock reports whether a value is made of the clock alone, or is a variable that gets nothing else.
func (j *lateJudge) isClock(o origins) bool {
	if o.isOnly(aName) && !j.into[o[0].name] && !j.listed[o[0].name] && !j.isColumn(o[0].name) {
		o = j.defined[o[0].spring]
	}
	return len(o) == 1 && o[0].kind == theClock
}

// skipsUnder reports whether the write itself may pass over a duplicate under a key.
func (r *row) skipsUnder(key uniqueKey) bool {
	return r.skips && (r.arbiter == nil || r.renamed != nil || !slices.ContainsFunc(key.columns, func(name string) bool { return !slices.Contains(r.arbiter, name) }))
}

// mayNotice reports whether anything else may look for an insert's duplicate, or catch its error.
func (j *lateJudge) mayNotice(r *row) bool {
	isAmong := func(names wordSet) bool {
		return names[r.table] || slices.ContainsFunc(r.family, func(member relation) bool { return names[member.Name] })
	}
	if _, deletes := j.deleted[r.table]; r.clients && r.whole && !deletes {
		return r.fires && (j.looks || isAmong(j.inBodies) || j.readsAny)
	}
	return j.catches && !r.clients || j.looks || isAmong(j.named) || j.readsAny
}

// pairWrites pairs each write with its tables. If its target is a view or is not known, that may be any table that is reached.
func (j *lateJudge) pairWrites() {
	for _, w := range j.writes {
		targets := slices.DeleteFunc(slices.Clone(j.tables), func(o *object) bool {
			return !slices.ContainsFunc(o.relations, func(r relation) bool { return r.Name == w.table })
		})
		var renamed []origins
		for _, o := range targets {
			if o.layout.has(catalog.View) {
				renamed = slices.Concat(renamed, slices.Concat(slices.Collect(maps.Values(w.inserted))...), slices.Collect(maps.Values(o.layout.defaults)), []origins{nil})
			}
		}
		if w.table == "" || renamed != nil {
			targets = j.tables
		}
		if len(targets) == 0 {
			targets = []*object{{}}
		}
		for _, o := range targets {
			fires := o.layout.has(catalog.Rule) || slices.ContainsFunc(o.effects, func(e effect) bool { return e.trigger != nil })
			j.rows = append(j.rows, &row{w, &o.layout, j.familyOf(o), fires, renamed})
		}
	}
}

// familyOf returns the tables that may be partitions of one, since they have one of its keys.
func (j *lateJudge) familyOf(o *object) (family []relation) {
	isShared := func(key uniqueKey) bool {
		return slices.ContainsFunc(o.layout.keys, func(own uniqueKey) bool { return slices.Equal(own.columns, key.columns) })
	}
	for _, other := range j.tables {
		if o.parent && slices.ContainsFunc(other.layout.keys, isShared) {
			family = append(family, other.relations...)
		}
	}
	return family
}

// agreeIn notes the values of some columns, and reports whether each is one constant or parameter.
func (r *row) agreeIn(columns []string, risk *Risk) bool {
	for _, name := range columns {
		_, place := r.column(name)
		spelt := slices.Concat(r.spelt[name], r.spelt[numbered(place)])
		switch {
		case len(spelt) != 1 || r.fires || r.renamed != nil || !isAlone(spelt[0]):
			return false
		case spelt[0].tok.Kind == sqltext.Param:
			risk.rest = append(risk.rest, given{param: paramAt(&spelt[0])})
		case isLiteral(spelt[0].tok):
			risk.rest = append(risk.rest, given{constant: strings.Trim(string(spelt[0].text()), "'")})
		default:
			return false
		}
	}
	return true
}

// grainOf returns zero unless only a rounded time might tell the row from another under a key. rest has the key's other columns.
func (j *lateJudge) grainOf(r *row, key uniqueKey) (grain time.Duration, rest []string) {
	all := j.follow(r, key.computed, 0, followed{})
	for _, name := range key.columns {
		t := j.inserts(r, name, followed{})
		switch {
		case !key.excludes && j.isNewID(r, name):
			return 0, nil
		case key.excludes && t&clocked != 0:
			t |= cut
		case t&(cut|trimmed) == 0:
			rest = append(rest, name)
		}
		all |= t
	}
	if key.computed != nil || key.excludes {
		rest = []string{star}
	}
	switch {
	case all&cut != 0:
		return time.Second, rest
	case all&trimmed != 0:
		return trimmedGrain, rest
	}
	return 0, nil
}

func (j *lateJudge) isNewID(r *row, name string) bool {
	c, _ := r.column(name)
	return c.name != "" && len(j.byTriggers(r, name)) == 0 && !slices.ContainsFunc(j.valuesOf(r, name), func(o origins) bool { return !o.isOnly(newID) })
}

// isGuarded reports whether what a write does may depend on which time is the later.
func (j *lateJudge) isGuarded(r *row) bool {
	names := slices.Collect(maps.Keys(r.updated))
	replaces := r.inserted != nil && j.deleted[r.table]
	for _, c := range r.columns {
		if r.fires || c.generated || replaces {
			include(&names, c.name)
		}
	}
	stamps, tested := map[string]taint{}, false
	for _, name := range names {
		t := j.updates(r, name, followed{})
		if replaces {
			t |= j.inserts(r, name, followed{direct: true})
		}
		if c, _ := r.column(name); t&clocked != 0 {
			stamps[name] = t
			tested = tested || slices.Contains(j.tested, c.number) || len(j.tested) > 0 && (c.name == "" || j.views > 1)
		}
	}
	j.stamps = stamps
	defer func() { j.stamps = nil }()
	return tested || len(stamps) > 0 && slices.ContainsFunc(j.conditions, func(c condition) bool { return j.isGuard(r, c) })
}

// isGuard reports whether a condition compares a stamped column with the clock. These are harmless: one that equates two names;
// one that only chooses the stamp; one that a late time can only make false; and a lease, which asks for a time that is a span below the one that it stores.
func (j *lateJudge) isGuard(r *row, c condition) bool {
	left := j.spelledOut(c.origins[:c.right], 0)
	c.origins, c.right = slices.Concat(left, j.spelledOut(c.origins[c.right:], 0)), len(left)
	stamped := c.without(func(s strand) bool { return j.stamps[s.name] == 0 })
	if c.bare || c.decides != "" && !slices.ContainsFunc(stamped, func(s strand) bool { return s.name != c.decides }) && j.stamps[c.decides] != 0 {
		return false
	} else if len(stamped) == 1 && stamped[0].spring == (spring{aName, c.greater}) && j.defined[stamped[0].spring] == nil {
		return false
	}
	isStamped := func(s strand) bool { return j.stamps[s.name] != 0 }
	own, other := c.origins[:c.right], c.origins[c.right:]
	if !slices.ContainsFunc(own, isStamped) {
		own, other = other, own
	}
	// Each clock on the other side needs a span of its own, since that of a NULL's stand-in or of a lower bound makes no lease.
	isClock := func(s strand) bool { return s.kind == theClock && s.through&chooses == 0 }
	return j.lacksSpan(r, c.origins) || j.lacksSpan(r, slices.Concat(own.without(isClock), other)) ||
		slices.ContainsFunc(other, func(s strand) bool { return isClock(s) && j.lacksSpan(r, append(c.without(isClock), s)) })
}

// spelledOut puts what variables are made of in their places, so that a condition reads the same with or without them.
func (j *lateJudge) spelledOut(o origins, depth int) (out origins) {
	for _, s := range o {
		value := j.defined[s.spring]
		if j.steps += len(value); s.kind != aName || value == nil || j.into[s.name] || j.isColumn(s.name) || depth == maxDepth || j.steps > maxSteps {
			out = append(out, s)
		} else {
			out = append(out, j.spelledOut(slices.Clone(value).via(s.through), depth+1)...)
		}
	}
	return out
}

// lacksSpan reports whether the parts of a condition have a stamped column and the clock, and are no lease.
func (j *lateJudge) lacksSpan(r *row, parts origins) bool {
	var all, stamp taint
	if slices.ContainsFunc(parts, func(s strand) bool { return j.stamps[s.name] != 0 && s.through&chooses == 0 }) { // a subquery's own conditions have no span for it
		parts = parts.without(func(s strand) bool {
			return s.through&chooses != 0 && j.follow(r, origins{s}, 0, followed{})&(clocked|stored) == 0 || s.kind == aName && j.columnsOf(s.name) != nil
		})
	}
	for _, s := range parts {
		if t := j.stamps[s.name]; t != 0 && (s.kind == aName || s.kind == anAlias) && stamp == 0 && j.defined[spring{aName, s.name}] == nil { // the column itself
			if all, stamp = all|stored, t; s.through&increased != 0 {
				all |= reduced
			}
		} else {
			all |= j.follow(r, origins{s}, 0, followed{})
		}
	}
	return all&(clocked|stored) == clocked|stored && all.shift() >= stamp.shift()
}

// findsByRoundedTime reports whether a condition asks for a column to equal such a time, or to be in its period beside an insert that would be.
func (j *lateJudge) findsByRoundedTime(c condition) bool {
	c.origins = j.spelledOut(c.origins, 0)
	if j.follow(&row{storing: new(storing), layout: new(layout)}, c.origins, 0, followed{direct: true})&cut == 0 {
		return false
	}
	return slices.ContainsFunc(c.origins, func(s strand) bool {
		stampsIt := func(r *row) bool {
			t := j.follow(r, c.origins, 0, followed{direct: true})
			return r.inserted != nil && j.named[r.table] && t.shift() == 0 && j.inserts(r, s.name, followed{direct: true})&clocked != 0
		}
		return s.kind == aName && j.isColumn(s.name) && (c.equates && j.defined[s.spring] == nil || slices.ContainsFunc(j.rows, stampsIt))
	})
}
