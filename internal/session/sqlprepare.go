package session

import (
	"bytes"
	"errors"
	"slices"
	"unicode/utf8"

	"pgcarpool/internal/merge"
	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/wire"
)

// PREPARE, EXECUTE and DEALLOCATE share their names with the protocol's statements. They reach the server
// unchanged: any statement that they name is lent to the backend under the client's own name, and taken back
// when the session settles.

// lendStatements lends the statements that a text names.
func (s *session) lendStatements(summary *classify.Summary) error {
	l := s.link
	if s.tx == wire.TxFailed && !l.recovers { // the server will refuse the text as it is
		return nil
	}
	all := s.needsAllLent(summary)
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
		name, st := c.Name, s.statements.named[c.Name]
		switch {
		case st == nil:
			s.freeName(name)
		case c.Verb != classify.Execute:
			if !all {
				s.lendName(name, st)
			}
		default:
			if err := s.lendToExecute(name, st); err != nil {
				return err
			}
		}
	}
	return nil
}

// lendToExecute accounts for a statement that an EXECUTE will run, and lends it.
func (s *session) lendToExecute(name classify.Name, st *statement) error {
	l, summary := s.link, s.summaryOf(st)
	if len(summary.Commands) > 0 && !summary.Plannable {
		l.fail(errExecutesCommand())
		return nil
	}
	if err := s.lendChannels(summary); err != nil {
		return err
	}
	l.footprint.Add(&summary.Footprint)
	s.noteAdjusts(summary)
	if len(summary.SettingParams) > 0 {
		l.footprint.Effects |= classify.Opaque
	}
	if s.lend(name, st); st.native {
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
	if s.tx != wire.TxFailed || l.recovers || !summary.Recovers() || !summary.Has(classify.Execute) && !s.needsAllLent(summary) {
		return true, nil
	}
	// A syntax error anywhere in the text stops all of it. Behind a statement that is refused, nothing else can happen.
	const refused = "SELECT;"
	if _, err := s.ask(refused + string(s.query.sql)); !isRefusal(err) {
		return false, err
	} else if e := asServerError(err); e.Code != "25P02" {
		body := editPosition(e.Append(nil)[wire.HeaderLen:], func(position int) int { return position - len(refused) })
		s.out = wire.Append(s.out, wire.MsgErrorResponse, body)
		return false, nil
	}
	end := summary.Commands[0].End
	rest := append(bytes.Repeat([]byte{' '}, utf8.RuneCount(s.query.sql[:end])), s.query.sql[end:]...) // keeps positions
	l.send = wire.AppendQuery(l.send, s.query.sql[:end])
	l.push(op{typ: wire.MsgQuery, stmt: &s.query})
	if err := s.exchange(); err != nil || s.tx == wire.TxFailed {
		return false, err
	}
	s.query.sql, s.query.classified = rest, false
	return true, nil
}

// leadUpToParse does what must come before a statement is parsed. An EXECUTE takes its result from the statement
// that it names.
func (s *session) leadUpToParse(st *statement) error {
	if err := s.refreshParsing(st); err != nil {
		return err
	}
	if summary := s.summaryOf(st); summary.Has(classify.Execute) {
		return s.lendStatements(summary)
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
	for name, st := range s.statements.named {
		first := len(l.ops)
		s.lend(name, st)
		if s.tx == wire.TxIdle && !l.bound { // leave out a statement whose tables are gone
			for i := first; i < len(l.ops); i++ {
				l.ops[i].asked, l.ops[i].lends = true, true
			}
			l.sync(op{hidden: true})
		}
		if len(l.send) > maxAhead {
			if err := s.catchUp(); err != nil {
				return err
			}
		}
	}
	l.retireAll() // last, since lending may prepare statements of the proxy's own
	l.closeRetired()
	return nil
}

func (s *session) needsAllLent(summary *classify.Summary) bool {
	const effects = classify.ListsPrepared | classify.Deallocates
	for i := range summary.Commands {
		if c := &summary.Commands[i]; c.Verb == classify.Execute {
			if st := s.statements.named[c.Name]; st != nil && s.catalog.Has(&s.summaryOf(st).Footprint, effects) {
				return true
			}
		}
	}
	return s.catalog.Has(&summary.Footprint, effects)
}

// freeName makes sure that nothing of the proxy's making has this name on the backend.
func (s *session) freeName(name classify.Name) {
	l := s.link
	if bytes.HasPrefix(name.Bytes(), []byte(namePrefix)) {
		l.retireAll()
		l.closeRetired()
		l.spoiled = true // a later name could collide with it
	}
	if slices.Contains(l.lent, name) {
		l.closeName(name.Bytes())
	}
}

// lendName gives the backend an empty statement under the client's name, where only the name matters.
func (s *session) lendName(name classify.Name, st *statement) {
	if !st.native {
		s.freeName(name)
		s.link.noteLent(name)
		s.link.parseAs(name.Bytes(), nil, nil)
	}
}

// lend gives the backend a statement under the client's name.
func (s *session) lend(name classify.Name, st *statement) {
	l := s.link
	if st.native {
		return
	}
	s.freeName(name)
	l.noteLent(name)
	s.summaryOf(st)
	if s.isDated(st) {
		l.run(adjustingSQL(s.parsing, st.parsing))
		defer l.run(adjustingSQL(st.parsing, s.parsing))
	}
	sql, edits := s.rewrite(st)
	if st.source == nil || edits != nil || !l.lentAll {
		l.parseAs(name.Bytes(), sql, st.params())
		return
	}
	l.run(string(st.source)) // so that it is listed as it was made
}

func (l *link) parseAs(name, sql []byte, params []uint32) {
	l.send = wire.AppendParse(l.send, name, sql, params)
	l.push(op{typ: wire.MsgParse, hidden: true, lends: len(name) > 0})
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
	l.retireAll()
	if !l.lentAll || l.failed {
		return nil
	}
	rows, err := s.ask("SELECT name FROM pg_catalog.pg_prepared_statement()")
	if err != nil {
		return err
	}
	for _, name := range l.lent {
		if !slices.ContainsFunc(rows, func(row []string) bool { return row[0] == name.String() }) {
			s.statements.put(name.Bytes(), nil)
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
			l.footprint.Effects |= classify.MayHold // it stays where it is
			return
		}
		source := bytes.Clone(sql[c.Head:c.End])
		s.statements.put(c.Name.Bytes(), &statement{source: source, sql: source[c.Start-c.Head:], parsing: s.parsing, native: true})
		l.noteLent(c.Name)
		l.footprint.Effects |= classify.Releases
	case classify.Deallocate:
		s.statements.put(c.Name.Bytes(), nil)
	default:
		s.statements.dropNamed()
		l.forgetAll()
	}
}

// reclaimStatements takes back the lent names, and first the types of those that PREPARE made.
func (s *session) reclaimStatements() error {
	l := s.link
	for _, name := range l.lent {
		if st := s.statements.named[name]; st != nil && st.native {
			if err := s.adopt(name.Bytes(), st); err != nil {
				return err
			}
		}
	}
	for names := range slices.Chunk(l.lent, 256) {
		for _, name := range names {
			l.closeName(name.Bytes())
		}
		l.sync(op{hidden: true})
		if err := s.exchange(); err != nil {
			return err
		}
	}
	l.lent = nil
	return nil
}

func (s *session) adopt(name []byte, st *statement) error {
	l := s.link
	l.answer = answer{}
	l.send = wire.AppendDescribe(l.send, wire.KindStatement, name)
	l.push(op{typ: wire.MsgDescribe, hidden: true, asked: true, learns: true})
	l.sync(op{hidden: true, asked: true})
	if err := s.exchange(); errors.Is(err, errBackendLost) {
		return err
	}
	if e := l.answer.err; e != nil && !l.answer.typed && e.Code != "26000" { // it exists, and its types are still unknown
		return e
	}
	st.native, st.declared = false, l.answer.params
	if l.answer.err == nil { // otherwise its tables are gone, and it will fail when it is used
		st.desc = &merge.Description{Params: l.answer.params, Fields: l.answer.fields}
	}
	return nil
}
