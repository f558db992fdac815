package plan

import (
	"cmp"
	"regexp"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// Code is what the functions that a statement runs need of its flush. Package plain has read them.
type Code struct {
	// Written lists the tables that they write.
	Written []uint32
	// Read lists those in which they or the statement look rows up.
	Read []uint32
	// Sequences are those that they may draw from, in that order.
	Sequences []catalog.Sequence
	// Earlier is how many of those come before the last of the statement's own.
	Earlier int
	// DrawsAfter says that they draw only in AFTER triggers, and so not for a row that the table refuses.
	DrawsAfter bool
	// DrawsShown says where a flush finds DrawsSQL's values for a row.
	DrawsShown Shown
	// Drops says that a trigger may drop the row, which is then the client's answer.
	Drops bool
	// Skips says that they may skip an insert, which no count shows.
	Skips bool
	// Notifies says that they send notifications. Those differ from row to row only within the shape.
	Notifies bool
	// HoldsStyle says that their plans may have a constant that was read or folded under the time zone or a style.
	HoldsStyle bool
	// Notices says that they may send a notice.
	Notices bool
	// CustomPlans says that the server must plan each row with its values, to fail where it would alone, or to lock one partition.
	CustomPlans bool
	// Turn is a table whose rows they lock, or zero. Flushes take turns at it.
	Turn uint32
	// TurnSlots are equal for two rows that lock the same one, so rows that differ in them need not take turns. There may be none.
	TurnSlots []int
}

// Apart reports whether no other shape may share its flushes.
func (c *Code) Apart() bool { return c != nil && (c.Notifies || len(c.Read) > 0) }

// note takes the work of one of its functions.
func (c *Code) note(work *plain.Work) {
	notices := func(call plain.Call) bool { return !call.BuiltIn || warnsOfLongWords(call.Name) }
	c.Notices = c.Notices || work.Has(plain.Notices|plain.OwnTypes) || slices.ContainsFunc(work.Calls, notices)
}

// site is where a statement runs a function.
type site uint8

const (
	inRule  site = iota // a check, an index, a policy or the like
	inTail              // an expression of the client's that a plan may compute more than once
	inValue             // a column's default, or an item of VALUES
	alone               // as a trigger, or as the whole statement
)

const hintComputes = "Let it only compute there, and do the rest in a trigger."

// vetCode checks the functions in SQL and PL/pgSQL that asked led to, and adds what they need to the plan.
func (b *builder) vetCode(asked []string, at site, place string) {
	for i := range b.Names.Functions {
		f := &b.Names.Functions[i]
		if f.Work == nil || !slices.Contains(asked, f.Asked) {
			continue
		}
		if b.plan.Code == nil {
			b.plan.Code = new(Code)
		}
		if err := cmp.Or(b.vetWork(f), b.vetSite(f, at, place)); err != nil {
			b.note(err)
			continue
		}
		if b.works = append(b.works, f.Work); f.Work.Has(plain.Notices) {
			b.binding.Computed = unbounded
		}
		b.plan.Code.note(f.Work)
		if at != alone && len(f.Work.Sequences) > 0 {
			b.drawsEarly, b.draws = true, append(b.draws, f.Work.Sequences...)
		}
		b.actsInValues = b.actsInValues || at == inValue && f.Acts()
	}
}

// vetWork checks what does not depend on where a function runs.
func (b *builder) vetWork(f *catalog.Function) error {
	work := f.Work
	if why := work.Refusal; why.Why != "" {
		return refuse("Take that out of the function, or do it in the application.", "%s %s", cmp.Or(why.Object, "function "+f.Name), why.Why)
	}
	for _, call := range work.Calls {
		if err := b.vetCallIn(call); err != nil {
			return err
		}
	}
	switch {
	case work.Leaves(), len(work.Locals) > 0:
		return refuse("Take times such as 'now' out of its strings, and call it IMMUTABLE only if it is.",
			"function %s may keep a plan that is wrong for another client", f.Name)
	case work.Kinds.Has(plain.KeepsTypes):
		return refuse("Declare such a variable as record, or with a built-in type.",
			"function %s has a variable whose type is not built in, or reaches a projection of PostGIS, or a SQL function in a domain or an index", f.Name)
	case work.Kinds.Has(plain.DrawsAny), len(work.Sequences) > maxCodeSequences:
		return refuse("Name the sequence by a constant.", "function %s draws from a sequence that is not known", f.Name)
	case work.Has(plain.Executes) && !b.SharesCall:
		return refuse("Write the statement out.", "%s runs EXECUTE", work.Where[plain.Executes])
	}
	if work.Has(plain.ReadsClock) {
		b.note(b.showsClock(work.Where[plain.ReadsClock]))
	}
	if work.Has(plain.ReadsClockText) && (!f.Timed() || !f.Stored || b.makesClockWords()) { // else a row with the word "now" runs alone
		b.note(b.shows("%s may read the transaction's time from text", work.Where[plain.ReadsClockText]))
	}
	if work.Has(plain.ReadsID) {
		b.note(b.shows("%s reads a transaction ID, which the rows of a transaction share", work.Where[plain.ReadsID]))
	}
	return b.vetWrites(work)
}

var quotedNow = regexp.MustCompile(`(?i)'[^']*now`)

// makesClockWords reports whether a row may get the word "now" from elsewhere than its client.
func (b *builder) makesClockWords() bool {
	return len(b.triggers()) > 0 || slices.ContainsFunc(b.Table.Expressions, func(e catalog.Expression) bool { return quotedNow.MatchString(e.Text) })
}

func (b *builder) vetCallIn(call plain.Call) error {
	f := catalog.Called(call)
	b.plan.OwnOnly = b.plan.OwnOnly || warnsOfLongWords(f.Name)
	switch b.vetExtension(f.Extension); f.Effect() {
	case catalog.Clock:
		b.note(b.showsClock(call.From))
	case catalog.Transaction:
		b.note(b.shows("%s calls function %s, whose result the rows of a transaction share", call.From, f.Name))
	case catalog.Unsafe:
		if f.BuiltIn && f.Name == "pg_advisory_xact_lock" && b.SharesCall {
			b.plan.Code.Turn = b.Table.OID
		} else if !f.BuiltIn || f.Name != "pg_notify" { // for which see notify.go
			return refuse(hintBuiltIn, "%s calls function %s", call.From, f.Name)
		}
	}
	return nil
}

// showsClock is shows for stored code, which cannot be given a time of its own.
func (b *builder) showsClock(where string) error {
	if b.Shares {
		return nil
	}
	return refuse("Use clock_timestamp() there. "+hintShare, "%s reads the transaction's time", where)
}

func (b *builder) vetSite(f *catalog.Function, at site, place string) error {
	work := f.Work
	holdsZone := work.Has(plain.Times) && (work.Has(plain.LocalTimes|plain.Folds) || f.Volatility == catalog.Immutable && !f.Stored)
	switch {
	case f.Acts() && at < inValue:
		return refuse(hintComputes, "%s calls function %s, which does more than compute", place, f.Name)
	case holdsZone && (at == inRule || work.Has(plain.Cached)): // such a value would outlast a change of the backend's zone
		return refuse("Give each time in it an offset, and write IMMUTABLE functions' expressions in their place.",
			"%s calls function %s, in which the server may fix a local time once and for all", place, f.Name)
	}
	b.plan.OwnOnly = b.plan.OwnOnly || at != alone && (f.Acts() || len(work.Tables) > 0) || work.Has(plain.OwnTypes)
	return nil
}

// vetClientCode is vetCode for one of the client's expressions.
func (b *builder) vetClientCode(names []string, at site, hasParams bool) {
	b.vetCode(names, at, "the statement")
	b.planWithValues(names, hasParams)
}

// planWithValues sets CustomPlans. Alone, the planner puts the values into a body in SQL, and computes branches that are never taken.
func (b *builder) planWithValues(names []string, hasParams bool) {
	inlined := func(f catalog.Function) bool { return f.Work != nil && f.Inlined && slices.Contains(names, f.Asked) }
	if hasParams && slices.ContainsFunc(b.Names.Functions, inlined) {
		b.plan.Code.CustomPlans, b.plan.OwnOnly = true, true
	}
}

// noteSharedCode gives the whole row the transaction's time, if the user lets a function read that. With both kinds of
// time in one row, CHECK (updated >= created) would fail.
func (b *builder) noteSharedCode() {
	inTrigger := slices.ContainsFunc(b.triggers(), func(t *catalog.Trigger) bool {
		return b.functionOf(t).Effect() == catalog.Transaction || b.feedsClock(b.functionOf(t))
	})
	b.sharesCode = b.Shares && (inTrigger || slices.ContainsFunc(b.Names.Functions, catalog.Function.Shares))
	b.sharesTime = b.sharesCode || b.Solo
}

// callsShared reports whether asked led to such a function.
func (b *builder) callsShared(asked []string) bool {
	return slices.ContainsFunc(b.Names.Functions, func(f catalog.Function) bool { return f.Shares() && slices.Contains(asked, f.Asked) })
}

// finishCode checks what depends on all of the statement's functions together.
func (b *builder) finishCode() {
	p := &b.plan
	if p.Code == nil {
		return
	}
	b.note(b.addCodeSequences())
	b.note(b.vetNotifications())
	b.note(b.vetReadsAgainstWrites())
	b.addTurnSlots()
	b.notePartitions()
	p.Code.HoldsStyle = b.codeHoldsStyle()
	p.OwnOnly = p.OwnOnly || slices.ContainsFunc(b.triggers(), b.needsOwnStatement)
	for _, work := range b.works {
		b.note(b.vetTimedWrites(work))
	}
	if b.actsInValues && (len(p.witnesses) > 0 || b.Insert.Select) {
		b.note(refuse(hintComputes, "a function that does more than compute stands beside an expression that a batch would compute twice, or in another order"))
	}
	if p.Conflict == NoClause {
		p.SkipIsAnswer = p.SkipIsAnswer || p.Code.Drops
	} else if !p.SkipIsAnswer && (len(p.Code.Written) > 0 || p.Code.Notifies) { // a skipped row would run again, and its triggers too
		b.note(refuse("Send the time as a parameter.", "the conflict clause depends on the row's time, and a function writes or notifies"))
	}
}

// AllSequences lists those of the statement and of its Code.
func (p *Plan) AllSequences() (all []catalog.Sequence) {
	for _, s := range p.Sequences {
		all = append(all, s.Sequence)
	}
	if p.Code != nil {
		all = append(all, p.Code.Sequences...)
	}
	return all
}
