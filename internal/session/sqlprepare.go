package session

import (
	"bytes"
	"errors"
	"slices"

	"pgcarpool/internal/merge"
	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/wire"
)

// PREPARE, EXECUTE and DEALLOCATE share their names with the protocol's statements. They reach the server
// unchanged: any statement that they name is lent to the backend under the client's own name, and taken back
// when the session settles.

// lendStatements lends the statements that a text names.
func (s *session) lendStatements(summary *classify.Summary) {
	l := s.link
	if s.catalog.Has(&summary.Footprint, classify.ListsPrepared|classify.Deallocates) {
		l.retireAll()
		l.closeRetired()
		l.lentAll = true
		for name, st := range s.statements.named {
			s.lendName(name, st, true)
		}
	}
	for i := range summary.Commands {
		c := &summary.Commands[i]
		if c.Verb != classify.Prepare && c.Verb != classify.Execute && c.Verb != classify.Deallocate {
			continue
		}
		st := s.statements.named[c.Name]
		if st == nil {
			s.missing(c.Name.Bytes())
			continue
		}
		if c.Verb == classify.Execute {
			l.footprint.Add(&s.summaryOf(st).Footprint)
			if len(st.summary.SettingParams) > 0 {
				l.footprint.Effects |= classify.Opaque
			}
		}
		s.lendName(c.Name, st, c.Verb == classify.Execute)
	}
}

// lendName gives the backend a statement under the client's name. Unless it is to run, only the name matters.
func (s *session) lendName(name classify.Name, st *statement, runs bool) {
	l := s.link
	if st.native {
		return
	}
	if bytes.HasPrefix(name.Bytes(), []byte(namePrefix)) {
		l.spoiled = true
	}
	l.noteLent(name)
	l.closeName(name.Bytes())
	if !runs {
		l.parseAs(name.Bytes(), nil, nil)
		return
	}
	s.summaryOf(st)
	if s.isDated(st) {
		l.run(adjustingSQL(s.parsing, st.parsing))
		defer l.run(adjustingSQL(st.parsing, s.parsing))
	}
	if st.source != nil && l.lentAll && len(st.summary.SequenceCalls) == 0 { // so that it is listed as it was made
		l.parseAs(nil, st.source, nil)
		l.unnamed = nil
		l.bindAndExecute(nil, op{hidden: true})
		return
	}
	sql, _ := s.rewrite(st)
	l.parseAs(name.Bytes(), sql, st.params())
}

func (l *link) parseAs(name, sql []byte, params []uint32) {
	l.send = wire.AppendParse(l.send, name, sql, params)
	l.push(op{typ: wire.MsgParse, hidden: true})
}

// probeStatements finds out which statements a function has deallocated.
func (s *session) probeStatements() error {
	l := s.link
	l.retireAll()
	if !l.lentAll || l.failed {
		return nil
	}
	rows, err := s.ask("SELECT name FROM pg_catalog.pg_prepared_statements")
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
		l.spoiled = l.spoiled || bytes.HasPrefix(c.Name.Bytes(), []byte(namePrefix))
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
	st.native, st.declared = false, l.answer.params
	if l.answer.err == nil { // otherwise its tables are gone, and it will fail when it is used
		st.desc = &merge.Description{Params: l.answer.params, Fields: l.answer.fields}
	}
	return nil
}
