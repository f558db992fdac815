package session

import (
	"slices"

	"pgcarpool/internal/pg/sqltext"
	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/session/hint"
	"pgcarpool/internal/session/lease"
	"pgcarpool/internal/session/prepared"
)

// risks is the ways in which statements may succeed only because a row is there already.
type risks uint8

const (
	skipsInTag risks = 1 << iota // the tag then has no rows
	skipsUnseen
)

// proved reports whether the lease's commits have had a durable level, and the warning of one that stopped waiting would have come.
func (l *link) proved(checked bool) bool {
	r := &l.reach
	return (checked || r.Size() == 0) && l.conn.CommitsDurably() && !r.Unreadable() && !r.Effects.Has(classify.Relaxes)
}

// maySkip reports whether statements with this reach and these replies may have skipped a row.
func (l *link) maySkip(r *hint.Reach, d deeds) bool {
	return !l.onlyRead && (l.risks&skipsUnseen != 0 || l.risks&skipsInTag != 0 && d&storedNo != 0 || hidesSkips(r))
}

func hidesSkips(r *hint.Reach) bool { return r.RunsUnseen() || r.SkipsWithin() }

// risksOf judges a statement by its own text, and by those that it executes.
func (s *session) risksOf(st *prepared.Statement) (r risks) {
	summary := s.summaryOf(st)
	for i := range summary.Commands {
		if c := &summary.Commands[i]; c.Verb == classify.Execute {
			if named := s.statements.Named[c.Name]; named != nil && !s.summaryOf(named).Has(classify.Execute) {
				r |= s.risksOf(named)
			} else { // a function may have prepared it
				r |= skipsUnseen
			}
		}
	}
	lexer := sqltext.NewLexer(st.SQL, s.dialect)
	if r != 0 && (summary.Count > 1 || !lexer.Is(lexer.Next(), "execute")) { // as under EXPLAIN, whose tag does not tell
		return skipsUnseen
	}
	const firstWithDoSelect = 190000
	skips := summary.Effects.Has(classify.Skips|classify.Merges) && summary.Does(classify.Write)
	if summary.Only() == classify.Prepare || !skips && (s.link.conn.Version < firstWithDoSelect || !summary.Has(classify.Insert)) {
		return r
	}
	lexer = sqltext.NewLexer(st.SQL, s.dialect)
	verb, analyses := lexer.Next(), false
	for previous, token := verb, lexer.Next(); token.Kind != sqltext.EOF; previous, token = token, lexer.Next() {
		if lexer.Is(previous, "do") && lexer.Is(token, "select") {
			return skipsUnseen
		}
		analyses = analyses || lexer.Is(token, "analyze") || lexer.Is(token, "analyse") || lexer.Is(previous, "explain") && lexer.Is(token, "(")
	}
	switch {
	case !skips, summary.Count == 1 && lexer.Is(verb, "explain") && !analyses:
		return r
	case summary.Count == 1 && (lexer.Is(verb, "insert") || lexer.Is(verb, "merge")):
		return r | skipsInTag
	}
	return skipsUnseen
}

// expectsCheck reports whether a check is likely to follow the commit of a statement that has been accounted for.
func (s *session) expectsCheck(st *prepared.Statement) bool {
	return st != nil && st.Summary.Count == 1 && !st.Summary.Opens && s.holds == 0 && s.leftNothing()
}

// checked waits for any scrub that is under way, and reports whether its test has confirmed the hint.
func (s *session) checked() bool {
	return s.link.committed != 0 && s.lease.Phase() == lease.Scrubbing && s.exchange() == nil && s.lease.Progress() == lease.Confirmed
}

// stillCannotSkip is for statements that no check has followed. It judges them by the definitions that the server has now.
func (s *session) stillCannotSkip() bool {
	l := s.link
	var all classify.Footprint
	if all.Add(&l.footprint); l.runs { // what temporary definitions name
		all.AddPossible(&l.possible)
	}
	if !s.refresh(s.aside(), &all, l.reach.Schemas, hint.Now()) {
		return false
	}
	now := hint.Reach{State: classify.State{Schemas: slices.Clone(l.reach.Schemas)}}
	s.catalog.Widen(&all, s.path, &now)
	return !hidesSkips(&now)
}
