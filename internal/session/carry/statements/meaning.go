package statements

import (
	"fmt"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/session/reach"
	"github.com/pgcarpool/pgcarpool/internal/session/sqlerr"
)

// A copy that is parsed later may mean something else than the client's statement would on a connection of its own.
// Each use passes one gate, which fails it before it runs if that may be so. See journal/second-parse.md.

// MayMerge takes a statement that is offered to the merge engine, which reads its text now. It reports whether that means the same.
func (c *Client) MayMerge(st *prepared.Statement) bool {
	if c.IsDated(st) || st.Freeze != prepared.NoTime {
		return false
	}
	st.Beside = c.Temporaries
	return true
}

// guard is the gate. text is the Query that executes the statement behind others, or else nil.
// Its error has the routine by which drivers know to prepare a statement again.
func (c *Carrier) guard(name []byte, st *prepared.Statement, text *Text) error {
	why, err := c.changedMeaning(name, st, text)
	if why == "" || err != nil {
		return err
	} else if c.client.SpoilsRetries { // it would not show the error, so the node does what it would
		st.Kept, st.Beside = 0, c.client.Temporaries
		c.outdateCopy(name, st)
		return nil
	}
	return c.refuse(sqlerr.Server("ERROR", "0A000", "a prepared statement must be prepared again, since "+why, "plancache.c", "RevalidateCachedQuery"))
}

// guardExecute is guard for the first EXECUTE of a name in a text.
func (c *Carrier) guardExecute(text Text, first *classify.Command, st *prepared.Statement) error {
	name, last := first.Name.Bytes(), first
	for i, other := range text.Summary.Commands {
		if other.Verb == classify.Execute && other.Name == first.Name {
			last = &text.Summary.Commands[i]
		}
	}
	if last.Index == 0 {
		return c.guard(name, st, nil)
	}
	if err := c.guard(name, st, &text); err != nil {
		return err
	}
	if v := text.Verdict; len(v.Schemas)+len(v.Defaults) > 0 { // nothing tells under which path it will run
		st.Used.Lookup.Local = plain.Unknown
	}
	if next := c.Request.temporaries; next != nil {
		st.Beside = next.Before(text.SQL[last.Head:], st.Beside)
	}
	return nil
}

// changedMeaning returns why a statement must not run, or "".
func (c *Carrier) changedMeaning(name []byte, st *prepared.Statement, text *Text) (why string, err error) {
	if !c.summary(st).Plannable || c.Refuses() {
		return "", nil
	}
	if why, err = c.hiddenName(name, st, text); why != "" || err != nil {
		return why, err
	}
	return c.passedTime(name, st)
}

// hiddenName looks for a temporary object that has come to hide a permanent one since the statement's last use.
func (c *Carrier) hiddenName(name []byte, st *prepared.Statement, text *Text) (why string, err error) {
	now := c.client.Temporaries
	if now == nil && (text == nil || !st.Beside.HasSchema()) {
		return "", nil
	}
	justParsed := len(name) == 0 && st.Beside == now
	if justParsed || c.mirrorsClient() && c.copyOf(name, st) >= prepared.Runnable {
		st.Beside = now
		return "", nil
	}
	if err := c.readTemporaries(); err != nil {
		return "", err
	}
	hidden := ""
	if st.Beside != now && now.HidesAny() {
		hidden = now.Hidden(classify.UnqualifiedNames(st.SQL, c.dialect()), st.Beside)
	}
	if hidden != "" && !st.Beside.HasSchema() { // the server would find it too
		st.Kept, hidden = 0, ""
	}
	if hidden == "" && text != nil && (st.Beside.HasSchema() || now.HasSchema()) && !c.isOwnBackend() {
		hidden, err = c.mayHide(text, st)
	}
	if hidden != "" {
		return "a newer temporary object may hide " + sqltext.QuoteIdent(hidden), nil
	}
	st.Beside = now
	return "", err
}

// mirrorsClient reports whether the backend is the client's for good, and has had all of its temporary objects.
// A copy there does what the client's own would.
func (c *Carrier) mirrorsClient() bool { return !c.client.HadTemporary && c.holder.Lease().Owns }

// BeforeParse comes ahead of the Parse of a named statement, so that it is known which temporary objects that has found.
func (c *Carrier) BeforeParse(st *prepared.Statement) error {
	if !st.Summary.Plannable || !c.client.Temporaries.Unread() || c.mirrorsClient() {
		return nil
	}
	return c.readTemporaries()
}

// readTemporaries asks for the client's temporary objects, if they may have changed.
func (c *Carrier) readTemporaries() error {
	now := c.client.Temporaries
	if !now.Unread() || c.Refuses() || c.isOwnBackend() {
		return nil
	}
	rows, err := c.ask(prepared.TemporariesSQL, c.MayRunApart())
	if err == nil {
		now.Take(rows, c.client.HadTemporary)
	}
	return err
}

// mayHide returns a name of a statement's, which is that of a permanent object and which a Query may give to a temporary one.
func (c *Carrier) mayHide(text *Text, st *prepared.Statement) (string, error) {
	v := text.Verdict
	if !reach.KindsOf(v).Has(plain.Temporary) {
		return "", nil
	}
	names := st.Beside.Lacks(c.client.Temporaries.Lacks(classify.UnqualifiedNames(st.SQL, c.dialect())))
	spelled := v.Level != plain.Owner && !v.Kinds.Has(plain.DefinesWithin) && !slices.Contains(v.Makes, plain.Unknown) &&
		!c.createsTemporarily() && !classify.MayGiveUnspelledName(text.SQL)
	if spelled {
		names = slices.DeleteFunc(names, func(name string) bool { return !slices.Contains(v.Makes, name) && !classify.MayBeSerials(name) })
	}
	if len(names) == 0 {
		return "", nil
	}
	rows, err := c.ask(prepared.PermanentSQL(names), c.MayRunApart())
	if len(rows) == 0 {
		return "", err
	}
	return rows[0][0], nil
}

// createsTemporarily reports whether a plain CREATE may make a temporary object.
func (c *Carrier) createsTemporarily() bool {
	return slices.Contains(c.client.Catalog.Path(), "pg_temp")
}

// NoteTemporaries takes a statement that is being accounted for. What it may do to temporary objects counts from NoteRun.
func (c *Carrier) NoteTemporaries(text *classify.Summary, v *plain.Verdict) {
	var changes bool
	switch {
	case c.Work.changedTemporaries && ends(text), len(v.Makes) > 0, v.Level == plain.Owner:
		changes = true
	case c.client.Temporaries.HasSchema():
		changes = v.Kinds.Has(makesTables | plain.Releases)
	case v.Kinds.Has(plain.Temporary):
		changes = c.createsTemporarily()
	}
	if changes {
		c.Work.changedTemporaries, c.Request.temporaries = true, prepared.NewTemporaries(v.Makes)
	}
}

// NoteRun comes just ahead of a statement's run.
func (c *Carrier) NoteRun() {
	if r := c.Request; r.temporaries != nil {
		c.client.Temporaries, r.temporaries = r.temporaries, nil
	}
}

// DoubtTemporaries follows a transaction's end, or the run of a portal that was bound ahead of another.
func (c *Carrier) DoubtTemporaries() {
	if c.Work.changedTemporaries {
		c.client.Temporaries = prepared.NewTemporaries(nil)
	}
}

// sameDaySQL takes a zone and a number of seconds, and has a row if it was the same day there so long ago.
const sameDaySQL = `SELECT WHERE pg_catalog.date_eq(pg_catalog.timezone(%[1]s, pg_catalog.now())::pg_catalog.date,
pg_catalog.timezone(%[1]s, pg_catalog.timestamptz_mi_interval(pg_catalog.clock_timestamp(), '%.6[2]f s'))::pg_catalog.date)`

// firstUse is how soon after its Parse a statement's first use counts as part of that. Drivers send the two apart,
// so otherwise it would not help to prepare again.
const firstUse = 5 * time.Second

// passedTime looks for a clock word that a new copy would read as another time.
func (c *Carrier) passedTime(name []byte, st *prepared.Statement) (why string, err error) {
	reused := len(name) == 0 && st.Bound && st.Summary.Strings // an unnamed one is never tried, and never pins
	if st.Freeze == prepared.NoTime && !reused || c.client.IsNew(st) || st.Freeze != prepared.Spent && c.Has(name, st, prepared.Ready) {
		return "", nil
	}
	age := time.Duration(plain.Now() - st.Began)
	if !st.Bound && time.Duration(plain.Now()-st.At) < firstUse {
		return "", nil
	}
	literals := classify.ClockLiterals(st.SQL, c.dialect())
	if slices.ContainsFunc(literals, func(l classify.ClockLiteral) bool { return l.Now && !reused || l.MayBeNow() }) {
		return "it would read a later 'now' than that of its Parse", nil
	}
	if !slices.ContainsFunc(literals, func(l classify.ClockLiteral) bool { return !l.Now }) {
		return "", nil
	}
	zone, _ := st.Parsing.Get("TimeZone")
	rows, err := c.ask(fmt.Sprintf(sameDaySQL, sqltext.QuoteLiteral(zone)+"::pg_catalog.text", age.Seconds()), c.MayRunApart())
	if err != nil || len(rows) > 0 {
		return "", err
	}
	return "it has a day such as 'today', which has changed", nil
}

// GuardSuspended stands between the node's own messages and a client's statement. Behind a write that its row limit has suspended,
// the server hides the new rows until the next Parse, and the node's own would show them.
func (c *Carrier) GuardSuspended(text *classify.Summary) error {
	l, r := c.Line, c.Request
	if !r.limited || !l.ParsedOwn || !text.Runs && !text.Has(classify.Execute) {
		return nil
	}
	if err := l.CatchUp(); err != nil {
		return err
	}
	if r.limited = false; !r.suspended {
		return nil
	}
	e := wire.Errorf("0A000", "pgcarpool cannot run a prepared statement behind a write that its row limit has suspended")
	e.Hint = "Execute the write with no limit, or send a Sync behind it."
	return c.refuse(e)
}

// MaySuspend reports whether a row limit may stop a statement after it has written.
func (c *Client) MaySuspend(st *prepared.Statement) bool {
	return c.Summary(st).Writes && (st.Desc != nil && len(st.Desc.Fields) > 0 || st.Desc == nil && classify.MayReturn(st.SQL))
}
