package session

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
)

// Drivers and pools tidy up within the call that has just had its outcome: they end a pipeline, drop a prepared statement,
// roll back or reset. An error for that would be raised in place of the outcome, even for a row that is stored. So a session
// that is about to end still answers such requests, which its end would carry out anyway.

var cleanUps = []classify.Verb{
	classify.Rollback, classify.UnlockAll, classify.CloseAll, classify.UnlistenAll, classify.ResetAll, classify.DefaultMode,
	classify.Deallocate, classify.DeallocateAll, classify.DiscardAll,
}

// answerAftermath answers a message if it only tidies up.
func (s *session) answerAftermath(typ byte, body []byte) bool {
	switch typ {
	case wire.MsgQuery:
		sql, err := wire.DecodeString(body)
		return err == nil && s.answerCleanUp(sql)
	case wire.MsgSync:
		s.out, s.tidying = wire.AppendReadyForQuery(s.out, s.txn.Status()), nil
	case wire.MsgClose:
		s.out = wire.AppendEmpty(s.out, wire.MsgCloseComplete)
	case wire.MsgFlush:
	default:
		return s.answerExtendedCleanUp(typ, body)
	}
	return true
}

// opensBlock reports whether a message that will not run would have begun a transaction. It then gets FATAL and the close, as from
// a server, which never refuses a BEGIN and goes on. Some drivers have counted that transaction and some not, so no status suits all.
func (s *session) opensBlock(typ byte, body []byte) bool {
	s.queryNoted = false
	first := s.needOf(typ, body).first
	return first != nil && s.summaryOf(first).Opens
}

// cleanUpsOf returns the commands of a text, if all of them tidy up.
func (s *session) cleanUpsOf(sql []byte) []classify.Command {
	s.query.SQL, s.query.Classified = sql, false
	summary := s.summaryOf(&s.query)
	keeps := func(c classify.Command) bool {
		return !slices.Contains(cleanUps, c.Verb) || c.Verb == classify.Rollback && !c.Bare
	}
	if summary.Count != len(summary.Commands) || slices.ContainsFunc(summary.Commands, keeps) {
		return nil
	}
	return summary.Commands
}

func (s *session) answerCleanUp(sql []byte) bool {
	commands := s.cleanUpsOf(sql)
	if len(commands) == 0 {
		return false
	}
	for i := range commands {
		s.cleanUp(&commands[i])
	}
	s.out = wire.AppendReadyForQuery(s.out, s.txn.Status())
	return true
}

// answerExtendedCleanUp follows the unnamed statement and portal through one command that returns no row.
func (s *session) answerExtendedCleanUp(typ byte, body []byte) bool {
	switch unnamed := func(at int) bool { return s.tidying != nil && len(body) > at && body[at] == 0 }; {
	case typ == wire.MsgParse && s.parse.Decode(body) == nil && len(s.parse.Name) == 0:
		commands := s.cleanUpsOf(s.parse.SQL)
		if len(commands) != 1 || commands[0].Verb == classify.UnlockAll {
			return false
		}
		s.out, s.tidying = wire.AppendEmpty(s.out, wire.MsgParseComplete), new(commands[0])
	case typ == wire.MsgBind && unnamed(0) && unnamed(1):
		s.out = wire.AppendEmpty(s.out, wire.MsgBindComplete)
	case typ == wire.MsgDescribe && unnamed(1) && body[0] == wire.KindPortal:
		s.out = wire.AppendEmpty(s.out, wire.MsgNoData)
	case typ == wire.MsgExecute && unnamed(0):
		s.cleanUp(s.tidying)
	default:
		return false
	}
	return true
}

func (s *session) cleanUp(c *classify.Command) {
	if s.link != nil && (c.Verb == classify.UnlockAll || c.Verb == classify.DiscardAll) { // it is pinned, and being seen off
		if _, err := s.ask("SELECT pg_catalog.pg_advisory_unlock_all()"); err != nil {
			s.discard()
		}
	}
	if c.Verb == classify.Rollback {
		s.out = wire.AppendCommandComplete(s.out, "ROLLBACK")
		s.txn.End()
	} else {
		s.runBuiltin(&request{simple: true}, c)
	}
}
