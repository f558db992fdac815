package sequences

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/session/reach"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
)

// Text is a classified statement, and the verdict on it.
type Text struct {
	*prepared.Statement
	Verdict *plain.Verdict
}

// Rewrites reports whether each use of a statement needs a text of its own.
func (v *Values) Rewrites(text *classify.Summary) bool { return len(text.SequenceCalls) > 0 && v.Any() }

// Withhold stands in for Give where a text has no calls, or no query may precede it.
func (c *Carrier) Withhold() { c.Work.survey = carry.Survey{} }

// Give finds out what the calls of a text, or of the statements that it executes, may be given. It must come before the text is
// accounted for. apart says that a Sync would end nothing of the client's. verify returns a verdict by the server's present
// definitions, or nil; idle tells it whether the backend may be asked.
func (c *Carrier) Give(text Text, apart bool, verify func(v *plain.Verdict, idle bool) *plain.Verdict) error {
	c.Withhold()
	l, lease, summary, survey := c.Line, c.Holder.Lease(), text.Summary, &c.Work.survey
	fresh := !l.Bound && lease.Holds == 0 && !reach.KindsOf(text.Verdict).Has(plain.Draws)
	if fresh && !c.lasts(text) && summary.OnlyCallsLastval() { // nothing can have drawn
		return nil
	}
	apart = apart || l.Txn.Idle() && !l.Txn.InPipeline() && !lease.Mixed
	ask := func(sql string) ([][]string, error) { return l.Ask(relay.Query{SQL: sql, Place: relay.Ahead(apart)}) }
	rows, err := ask(carry.SurveyableSQL)
	if len(rows) == 0 {
		return err
	}
	if survey.Shadowed = rows[0][1] == "t"; rows[0][0] != "t" {
		return nil
	}
	inBlock := func(call classify.SequenceCall) bool { return call.InBlock }
	survey.Commits = summary.Has(classify.Commit, classify.Rollback) || slices.ContainsFunc(summary.SequenceCalls, inBlock)
	lease = c.Holder.Lease() // by the answers to all that was queued
	d := c.whereDrawn(lease)
	d.Drops = d.Drops && (lease.Ended || lease.Failed || c.Reach.Kinds.Has(plain.Definitions))
	if !lease.Ended && !apart && lease.Holds&carry.Unread == 0 { // the counts cover all that has run
		survey.DroppedEarlier, d.Drops = d.Drops, false
	}
	if sql := c.Values.NamesSQL(text.SQL, summary); sql != "" {
		if rows, err = ask(sql); err != nil {
			return err
		}
		survey.TakeNames(rows, len(summary.SequenceCalls))
	}
	if rows, err = ask(c.Values.SurveySQL(survey, d, lease.Holds, apart)); err != nil {
		return err
	}
	if survey.Take(rows, d, apart); c.gainsByBound(text, lease) {
		if v := verify(text.Verdict, apart); v != nil && namesItsDraws(v) {
			survey.Bound = &v.State
		}
	}
	return nil
}

// namesItsDraws is false if a function runs, which could be replaced with no sign.
func namesItsDraws(v *plain.Verdict) bool {
	const maxBound = 64 // each call has a term for each
	return !reach.KindsOf(v).Has(plain.DrawsAny|plain.RunsCode|plain.Statements|makesTables) && len(v.Sequences) <= maxBound
}

// gainsByBound reports whether a call of lastval would gain by a Survey's Bound. For a few calls, verifying one costs more than it saves.
func (c *Carrier) gainsByBound(text Text, lease carry.Lease) bool {
	lastval := func(call classify.SequenceCall) bool { return call.ArgEnd == call.ArgStart }
	return namesItsDraws(text.Verdict) && text.Verdict.Kinds.Has(plain.Draws|plain.Writes) && !c.Reach.Kinds.Has(makesTables) &&
		lease.Holds&carry.Temporary == 0 && slices.ContainsFunc(text.Summary.SequenceCalls, lastval) && classify.MayRepeat(text.SQL)
}

func (c *Carrier) lasts(text Text) bool { return !text.IsQuery && c.Work.Lasting }

// renewalOf returns the survey that a Query's statements need behind the given offset, if any do.
func (c *Carrier) renewalOf(text Text) (sql string, from int) {
	if !text.IsQuery || text.Summary.Count == 1 {
		return "", 0
	}
	if kinds := reach.KindsOf(text.Verdict); kinds.Has(plain.RunsCode) && kinds.Has(plain.Draws) { // that code may read a sequence's page
		return c.Work.survey.RenewalSQL(), 0
	}
	if at := classify.FirstPageRead(text.SQL); at >= 0 {
		return c.Work.survey.RenewalSQL(), at
	}
	return "", 0
}

// droppedAt returns the offset behind which a text may have lost all sign of its own draw, or else the text's length.
func (c *Carrier) droppedAt(text Text) int {
	v := text.Verdict
	switch {
	case !c.Values.Any() || !c.MayDraw() || !c.Reach.Kinds.Has(makesTables):
		return len(text.SQL)
	case v.Kinds.Has(plain.DefinesWithin), v.Level == plain.Owner && v.Kinds.Has(plain.RunsCode) && v.Kinds.Has(makesTables):
		return 0 // its code may both draw and drop
	}
	return classify.DropBehindDraw(text.SQL)
}

// Executing runs provide for a statement that a Query executes under a name. That statement gets no value that the Query may have ended
// by its last EXECUTE, unless each is told what holds by then: renew takes the place of such an EXECUTE, and the query that must precede it.
func (c *Carrier) Executing(text Text, name classify.Name, renew func(index int, sql string), provide func() error) error {
	survey := &c.Work.survey
	defer func() { survey.Dropped, survey.Discarded, survey.Renewed = false, false, false }()
	renewal, renewFrom := c.renewalOf(text)
	droppedAt, discarded := c.droppedAt(text), false
	for _, command := range text.Summary.Commands {
		if discarded = discarded || command.Verb == classify.DiscardSequences; command.Verb != classify.Execute || command.Name != name {
			continue
		}
		survey.Dropped, survey.Discarded = command.Head >= droppedAt, discarded
		if discarded && survey.LacksAny() {
			renew(command.Index, carry.LacksNoneSQL)
			survey.Renewed = true
		} else if renewal != "" && command.Index > 0 && command.Head > renewFrom {
			renew(command.Index, renewal)
			survey.Renewed = true
		}
	}
	return provide()
}

// Editor rewrites the calls of one text, in their order.
type Editor struct {
	values *Values
	edited *carry.Edited
	calls  []classify.SequenceCall // those that are left
	site   carry.Site

	renewal              string
	renewFrom, droppedAt int
}

// Edit returns an Editor that writes to e.
func (c *Carrier) Edit(text Text, e *carry.Edited) Editor {
	ed := Editor{values: c.Values, edited: e, calls: text.Summary.SequenceCalls}
	if len(ed.calls) > 0 {
		draws := reach.KindsOf(text.Verdict).Has(plain.Draws|plain.Writes|plain.RunsCode) || c.Holder.Lease().Holds&carry.Temporary != 0
		ed.site = carry.Site{Survey: c.Work.survey, Reach: &c.Reach.State, Draws: draws, Lasting: c.lasts(text), DrewEarlier: c.keepsDraws}
		ed.renewal, ed.renewFrom = c.renewalOf(text)
		ed.droppedAt = c.droppedAt(text)
	}
	return ed
}

// Until rewrites the calls ahead of an offset. taken has the places of statements that get something else ahead of them.
func (ed *Editor) Until(end int, taken map[int]string) {
	for e := ed.edited; len(ed.calls) > 0 && ed.calls[0].Start < end; ed.calls = ed.calls[1:] {
		call := ed.calls[0]
		renews := ed.renewal != "" && call.Index > 0 && call.Head > ed.renewFrom && !call.InCursor && taken[call.Index] == ""
		if n := len(e.Refreshes); renews && (n == 0 || e.Refreshes[n-1] != call.Index) {
			e.AddStatement(call.Head, call.Index, ed.renewal)
		}
		ed.site.Dropped = ed.site.Dropped || call.Start >= ed.droppedAt
		site := ed.site
		site.Renewed = site.Renewed || renews
		ed.values.EditCall(e, call, site)
	}
}
