package session

import (
	"bytes"
	"errors"
	"slices"
	"unicode/utf8"

	"pgcarpool/internal/merge"
	"pgcarpool/internal/pg/wire"
	"pgcarpool/internal/session/carry"
	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/session/prepared"
)

// PREPARE, EXECUTE and DEALLOCATE share their names with the protocol's statements. They reach the server
// unchanged: any statement that they name is lent to the backend under the client's own name, and taken back
// when the session settles.

// lendStatements lends the statements that a text names.
func (s *session) lendStatements(text *prepared.Statement, effects classify.Effects) error {
	l, summary := s.link, text.Summary
	if len(summary.Commands) == 0 && !effects.Has(needAllLent) {
		return nil
	}
	if s.tx == wire.TxFailed && !l.recovers { // the server will refuse the text as it is
		return nil
	}
	all := s.needsAllLent(summary, effects)
	if all {
		if err := s.lendAll(); err != nil {
			return err
		}
	}
	var met map[classify.Name]bool // all lending precedes the text, so a name's first command decides
	for i := range summary.Commands {
		c := &summary.Commands[i]
		if c.Verb != classify.Prepare && c.Verb != classify.Execute && c.Verb != classify.Deallocate || met[c.Name] {
			continue
		}
		if met == nil {
			met = map[classify.Name]bool{}
		}
		met[c.Name] = true
		name, st := c.Name, s.statements.Named[c.Name]
		switch {
		case st == nil:
			s.freeName(name)
		case c.Verb != classify.Execute:
			if !all {
				s.lendName(name, st)
			}
		default:
			if err := s.lendToExecute(name, st, text); err != nil {
				return err
			}
		}
	}
	return nil
}

// lendToExecute accounts for a statement that an EXECUTE will run, and lends it.
func (s *session) lendToExecute(name classify.Name, st, text *prepared.Statement) error {
	l, summary := s.link, s.summaryOf(st)
	if len(summary.Commands) > 0 && !summary.Plannable {
		l.fail(errExecutesCommand())
		return nil
	}
	effects := s.resolve(st, nil).Effects
	if effects.Has(classify.Dynamic) {
		s.values.AddValues(text.SQL, nil, s.dialect)
	}
	s.account(summary)
	if err := s.lendChannels(summary, effects); err != nil {
		return err
	}
	s.noteAdjusts(summary, effects)
	for _, p := range summary.SettingParams { // their values are expressions
		if l.reach.Effects |= classify.AnyPath; p.Name >= 0 {
			l.reach.Effects |= classify.Opaque
		}
	}
	if s.lend(name, st); st.Native {
		return nil
	}
	return s.checkResult(st, name.Bytes(), nil)
}

// errExecutesCommand refuses what only a Parse can have prepared, and the session could not follow inside an EXECUTE.
func errExecutesCommand() *wire.Error {
	e := wire.Errorf("0A000", "pgcarpool cannot EXECUTE a statement that controls the transaction or the session")
	e.Hint = "Run it with Bind and Execute, or send its text."
	return e
}

// recoverFirst handles a Query that ends a failed transaction and goes on to use statements. None can be lent
// until the first statement has run, so that is sent alone. It reports whether the rest may run.
func (s *session) recoverFirst() (bool, error) {
	l, summary := s.link, s.summaryOf(&s.query)
	if s.tx != wire.TxFailed || l.recovers || !summary.Recovers() || !summary.Has(classify.Execute) && !s.needsAllLent(summary, s.reachOf(summary).Effects) {
		return true, nil
	}
	// A syntax error anywhere in the text stops all of it. Behind a statement that is refused, nothing else can happen.
	const refused = "SELECT;"
	if _, err := s.ask(refused + string(s.query.SQL)); !isRefusal(err) {
		return false, err
	} else if e := asServerError(err); e.Code != "25P02" {
		body := carry.EditPosition(e.Append(nil)[wire.HeaderLen:], func(position int) int { return position - len(refused) })
		s.out = wire.Append(s.out, wire.MsgErrorResponse, body)
		return false, nil
	}
	end := summary.Commands[0].End
	rest := append(bytes.Repeat([]byte{' '}, utf8.RuneCount(s.query.SQL[:end])), s.query.SQL[end:]...) // keeps positions
	l.query(s.query.SQL[:end], op{stmt: &s.query})
	if err := s.exchange(); err != nil || s.tx == wire.TxFailed {
		return false, err
	}
	s.query.SQL, s.query.Classified = rest, false
	return true, nil
}

// leadUpToParse does what must come before a statement is parsed. An EXECUTE takes its result from the statement
// that it names.
func (s *session) leadUpToParse(st *prepared.Statement) error {
	if err := s.refreshParsing(st); err != nil {
		return err
	}
	if summary := s.summaryOf(st); summary.Has(classify.Execute) {
		return s.lendStatements(st, s.reachOf(summary).Effects)
	}
	return nil
}

// lendAll leaves the backend with the client's statements and no others.
func (s *session) lendAll() error {
	l := s.link
	if ok, err := s.maySync(); !ok {
		return err
	}
	l.lentAll = true
	for name, st := range s.statements.Named {
		first := len(l.ops.Pending())
		s.lend(name, st)
		if s.tx == wire.TxIdle && !l.bound { // leave out a statement whose tables are gone
			for ops, i := l.ops.Pending(), first; i < len(ops); i++ {
				ops[i].asked, ops[i].lends = true, true
			}
			l.sync(op{hidden: true})
		}
		if len(l.send) > maxAhead {
			if err := s.catchUp(); err != nil {
				return err
			}
		}
	}
	l.cache.RetireAll() // last, since lending may prepare statements of the proxy's own
	l.closeRetired()
	return nil
}

const needAllLent = classify.ListsPrepared | classify.Deallocates

func (s *session) needsAllLent(summary *classify.Summary, effects classify.Effects) bool {
	for i := range summary.Commands {
		if c := &summary.Commands[i]; c.Verb == classify.Execute {
			if st := s.statements.Named[c.Name]; st != nil && s.reachOf(s.summaryOf(st)).Effects.Has(needAllLent) {
				return true
			}
		}
	}
	return effects.Has(needAllLent)
}

// freeName makes sure that nothing of the proxy's making has this name on the backend.
func (s *session) freeName(name classify.Name) {
	l := s.link
	if bytes.HasPrefix(name.Bytes(), []byte(prepared.Prefix)) {
		l.cache.RetireAll()
		l.closeRetired()
		l.unfit = true // a later name could collide with it
	}
	if s.mayBeStray(name) {
		l.close(wire.KindStatement, name.Bytes(), op{hidden: true})
	}
}

// mayBeStray reports whether the backend may have a statement of this name that is not the client's. No scrub drops
// statements, so that includes one that a function prepared unseen for an earlier client.
func (s *session) mayBeStray(name classify.Name) bool {
	l := s.link
	return slices.Contains(l.lent, name) || s.holds&carry.Prepared == 0 && !l.reach.Effects.Has(classify.MayHold)
}

// lendName gives the backend an empty statement under the client's name, where only the name matters.
func (s *session) lendName(name classify.Name, st *prepared.Statement) {
	if !st.Native {
		s.freeName(name)
		s.link.noteLent(name)
		s.link.parseAs(name.Bytes(), nil, nil, op{hidden: true, lends: true})
	}
}

// lend gives the backend a statement under the client's name.
func (s *session) lend(name classify.Name, st *prepared.Statement) {
	l := s.link
	if st.Native {
		return
	}
	s.freeName(name)
	l.noteLent(name)
	s.summaryOf(st)
	defer s.asBefore(st)()
	sql, edits := s.rewrite(st)
	if st.Source == nil || edits != nil || !l.lentAll {
		l.parseAs(name.Bytes(), sql, st.Params(), op{hidden: true, lends: true})
		return
	}
	l.run(string(st.Source)) // so that it is listed as it was made
}

// settleStatements moves the backend's changes to the client's statements into the session.
func (s *session) settleStatements() error {
	if s.link.reach.Effects.Has(classify.Deallocates) {
		if err := s.probeStatements(); err != nil {
			return err
		}
	}
	return s.reclaimStatements()
}

// probeStatements finds out which statements a function has deallocated.
func (s *session) probeStatements() error {
	l := s.link
	l.cache.RetireAll()
	if !l.lentAll || l.failed {
		return nil
	}
	rows, err := s.ask("SELECT name FROM pg_catalog.pg_prepared_statement()")
	if err != nil {
		return err
	}
	for _, name := range l.lent {
		if !slices.ContainsFunc(rows, func(row []string) bool { return row[0] == name.String() }) {
			s.statements.Put(name.Bytes(), nil)
		}
	}
	return nil
}

func (l *link) noteLent(name classify.Name) {
	if !slices.Contains(l.lent, name) {
		l.lent = append(l.lent, name)
	}
}

// followStatements applies a PREPARE or DEALLOCATE that has completed. A rollback undoes neither.
func (s *session) followStatements(c *classify.Command, sql []byte) {
	l := s.link
	switch c.Verb {
	case classify.Prepare:
		if s.roomFor(c.End-c.Start) != nil {
			l.reach.Effects |= classify.MayHold // it stays where it is
			return
		}
		source := bytes.Clone(sql[c.Head:c.End])
		s.statements.Put(c.Name.Bytes(), &prepared.Statement{Source: source, SQL: source[c.Start-c.Head:], Parsing: s.parsing, Native: true})
		l.noteLent(c.Name)
		l.reach.Effects |= classify.Releases
	case classify.Deallocate:
		s.statements.Put(c.Name.Bytes(), nil)
	default:
		s.statements.DropNamed()
		l.cache.ForgetAll()
	}
}

// reclaimStatements takes back the lent names, and first the types of those that PREPARE made.
func (s *session) reclaimStatements() error {
	l := s.link
	for _, name := range l.lent {
		if st := s.statements.Named[name]; st != nil && st.Native {
			if err := s.adopt(name.Bytes(), st); err != nil {
				return err
			}
		}
	}
	for names := range slices.Chunk(l.lent, 256) {
		for _, name := range names {
			l.close(wire.KindStatement, name.Bytes(), op{hidden: true})
		}
		l.sync(op{hidden: true})
		if err := s.exchange(); err != nil {
			return err
		}
	}
	l.lent = nil
	return nil
}

func (s *session) adopt(name []byte, st *prepared.Statement) error {
	l := s.link
	l.answer = answer{}
	l.describe(wire.KindStatement, name, op{hidden: true, asked: true, learns: true})
	l.sync(op{hidden: true, asked: true})
	if err := s.exchange(); errors.Is(err, errBackendLost) {
		return err
	}
	if e := l.answer.err; e != nil && !l.answer.typed && e.Code != "26000" { // it exists, and its types are still unknown
		return e
	}
	st.Native, st.Declared = false, l.answer.params
	if l.answer.err == nil { // otherwise its tables are gone, and it will fail when it is used
		st.Desc = &merge.Description{Params: l.answer.params, Fields: l.answer.fields}
	}
	return nil
}
