package ending

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/request"
	"github.com/pgcarpool/pgcarpool/internal/session/txn"
)

// Tidier answers the requests by which drivers and pools tidy up, for a session that is about to end.
//
// They send those within the call that has just had its outcome: they end a pipeline, drop a prepared statement, roll
// back or reset. An error would be raised in place of the outcome, even for a row that is stored. The session's end
// carries all of them out anyway.
type Tidier struct {
	Txn     *txn.State
	Dialect *sqltext.Dialect
	Unlock  func() // gives up the client's advisory locks, since others may take them once that is answered

	unnamed classify.Verb // of the unnamed statement; Other if none has been accepted
}

var cleanUps = []classify.Verb{
	classify.Rollback, classify.UnlockAll, classify.CloseAll, classify.UnlistenAll, classify.ResetAll, classify.DefaultMode,
	classify.Deallocate, classify.DeallocateAll, classify.DiscardAll,
}

// Answer appends the replies to a message, if that only tidies up. In the extended protocol it follows the unnamed
// statement and portal through one command that returns no row.
func (t *Tidier) Answer(out []byte, typ byte, body []byte) (_ []byte, tidies bool) {
	var parse wire.Parse
	unnamed := func(at int) bool { return t.unnamed != classify.Other && len(body) > at && body[at] == 0 }
	switch {
	case typ == wire.MsgQuery:
		return t.answerQuery(out, body)
	case typ == wire.MsgSync:
		t.unnamed = classify.Other
		return wire.AppendReadyForQuery(out, t.Txn.Status()), true
	case typ == wire.MsgClose:
		return wire.AppendEmpty(out, wire.MsgCloseComplete), true
	case typ == wire.MsgFlush:
		return out, true
	case typ == wire.MsgParse && parse.Decode(body) == nil && len(parse.Name) == 0:
		if commands := t.commandsOf(parse.SQL); len(commands) == 1 && commands[0].Verb != classify.UnlockAll {
			t.unnamed = commands[0].Verb
			return wire.AppendEmpty(out, wire.MsgParseComplete), true
		}
	case typ == wire.MsgBind && unnamed(0) && unnamed(1):
		return wire.AppendEmpty(out, wire.MsgBindComplete), true
	case typ == wire.MsgDescribe && unnamed(1) && body[0] == wire.KindPortal:
		return wire.AppendEmpty(out, wire.MsgNoData), true
	case typ == wire.MsgExecute && unnamed(0):
		return t.run(out, t.unnamed), true
	}
	return out, false
}

func (t *Tidier) answerQuery(out, body []byte) (_ []byte, tidies bool) {
	sql, err := wire.DecodeString(body)
	commands := t.commandsOf(sql)
	if err != nil || len(commands) == 0 {
		return out, false
	}
	for _, c := range commands {
		out = t.run(out, c.Verb)
	}
	return wire.AppendReadyForQuery(out, t.Txn.Status()), true
}

// commandsOf returns those of a text, if all of them tidy up.
func (t *Tidier) commandsOf(sql []byte) []classify.Command {
	var text classify.Summary
	text.Classify(sql, *t.Dialect)
	works := func(c classify.Command) bool {
		return !slices.Contains(cleanUps, c.Verb) || c.Verb == classify.Rollback && !c.Bare
	}
	if text.Count != len(text.Commands) || slices.ContainsFunc(text.Commands, works) {
		return nil
	}
	return text.Commands
}

func (t *Tidier) run(out []byte, verb classify.Verb) []byte {
	switch verb {
	case classify.Rollback:
		t.Txn.End()
		return wire.AppendCommandComplete(out, "ROLLBACK")
	case classify.UnlockAll, classify.DiscardAll:
		t.Unlock()
	}
	return (&request.Request{Simple: true}).AppendBuiltin(out, verb, nil)
}
