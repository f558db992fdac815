package relay

import (
	"io"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/lease"
	"github.com/pgcarpool/pgcarpool/internal/session/pipeline"
	"github.com/pgcarpool/pgcarpool/internal/session/sqlerr"
)

// A client's Bind may be tried ahead of a guard: messages of the node's own that fail if it must not count, so that the server skips its
// Execute. The Bind is then rolled back, and the same messages are sent again without the guard. The session sees only the last replies.
// A lone statement is undone with its transaction. In a block it needs a savepoint, which is released ahead of the Execute.

// Trial describes such a try. Its messages are the next that are queued, and its guard is those of them with Op.Guards.
type Trial struct {
	Saved   bool // lease.Save has just been queued, and the guard ends in lease.Release
	Doubted bool // the Bind's own error need not count either
	Judge   Judge
}

// Judge decides on a trial that has gone wrong.
type Judge interface {
	// Review runs on a backend on which the trial has been rolled back, and reports whether the statement's own error stands.
	// If there is none, or it does not, Review must make the statement fit to run without its guard.
	Review(failed bool) (stands bool, err error)
	// Handle takes a reply that has been read already.
	Handle(typ byte, body []byte) error
}

type trial struct {
	Trial
	state         trialState
	sendAt, opsAt int    // where it begins among what is queued
	ops           int    // how many are pending when its turn has come
	sent          []byte // its messages, and all that were sent behind them
}

type trialState uint8

const (
	noTrial trialState = iota
	trialQueued
	trialSent
)

// Try begins a trial.
func (l *Line) Try(t Trial) {
	l.trial = trial{Trial: t, state: trialQueued, sendAt: len(l.Send), opsAt: len(l.Ops.Pending()), sent: l.trial.sent}
}

// MayResend reports whether the queued messages have a trial, and so may be sent twice.
func (l *Line) MayResend() bool { return l.trial.state != noTrial }

// keepTrial comes just before the queued messages are written.
func (l *Line) keepTrial() {
	t := &l.trial
	if t.state != trialQueued || l.Ops.State() == pipeline.Skipping {
		t.state = noTrial
		return
	}
	t.state, t.ops, t.sent = trialSent, len(l.Ops.Pending())-t.opsAt, append(t.sent[:0], l.Send[t.sendAt:]...)
}

// awaitTrial comes before each reply is taken, and returns once that may be.
func (l *Line) awaitTrial() error {
	t, pending := &l.trial, len(l.Ops.Pending())
	if t.state != trialSent || pending > t.ops {
		return nil
	}
	if t.state = noTrial; pending < t.ops { // an earlier error has skipped it
		return nil
	}
	ahead, guards := l.Ops, 0
	for _, o := range ahead.Pending() {
		if o.Guards {
			guards++
		}
	}
	for at := 0; guards > 0; {
		typ, body, err := l.Conn.R.PeekAt(at)
		switch at += wire.HeaderLen + len(body); {
		case err != nil:
			return nil // which shows again behind the replies that have come
		case typ == wire.MsgErrorResponse:
			return l.tryAgain(wire.DecodeError(body), pending-len(ahead.Pending()), at)
		case typ != wire.MsgNoticeResponse && typ != wire.MsgParameterStatus && typ != wire.MsgNotificationResponse:
			o := ahead.Head()
			if ends, err := ahead.Reply(typ); err != nil {
				return nil
			} else if ends && o.Guards {
				guards--
			}
		}
	}
	return nil
}

// comesOfWaiting reports whether an error says nothing of the plan that has met it.
func comesOfWaiting(e *wire.Error) bool {
	return e.Code == wire.CodeLockTimeout || slices.Contains([]string{"40", "53", "57", "58"}, e.Class())
}

// tryAgain takes the error for the op at an index, which ends so far into the unread replies.
func (l *Line) tryAgain(e *wire.Error, index, end int) error {
	t, ops := l.trial, l.Ops.Pending()
	own := !ops[index].Guards
	stands := comesOfWaiting(e) || own && !t.Doubted
	if e.Fatal() || stands && !t.Saved {
		return nil
	}
	held := slices.Clone(l.Conn.R.Buffered()[:end])
	firstSync := slices.IndexFunc(ops, func(o Op) bool { return o.Kind == wire.MsgSync })
	failed, err := l.skipReplies(ops)
	if err != nil {
		return err
	}
	for i := len(ops) - 1; i >= 0; i-- {
		if o := &ops[i]; o.Guards {
			if i >= index {
				l.Replies.Undo(o, i == index)
			}
			o.Undone, o.Takes = nil, nil
		}
	}
	stands, err = l.review(failed, stands, own)
	switch {
	case l.Broken != nil:
		return ErrLost
	case stands:
		return l.uphold(held, firstSync)
	case err == nil && l.Signals.Cancelled():
		err = sqlerr.Cancelled()
	}
	ops = slices.Clone(ops)
	if l.Ops.DropPending(); err != nil {
		l.Fail(sqlerr.From(err))
	}
	l.resend(ops, 0)
	return nil
}

// skipReplies reads until the server is ready, and reports whether it is in a failed block.
func (l *Line) skipReplies(ops []Op) (failed bool, err error) {
	syncs := 0
	for _, o := range ops {
		if o.Kind == wire.MsgSync {
			syncs++
		}
	}
	if len(ops) == 0 || ops[len(ops)-1].Kind != wire.MsgSync {
		l.Write(wire.AppendSync(nil))
		syncs++
	}
	for ; syncs > 0; syncs-- {
		status, err := l.skipUntil(wire.MsgReadyForQuery)
		if err != nil {
			return false, err
		}
		failed = string(status) == string(wire.TxFailed)
	}
	return failed, nil
}

// skipUntil drops replies up to one of a type, and returns its body.
func (l *Line) skipUntil(last byte) ([]byte, error) {
	for {
		typ, _, err := l.Conn.R.Header()
		var body []byte
		if err == nil && (typ == wire.MsgDataRow || typ == wire.MsgNoticeResponse) {
			err = l.Conn.R.Stream(io.Discard)
		} else if err == nil {
			_, body, err = l.Conn.Next()
		}
		switch {
		case err != nil:
			return nil, l.Lose(err)
		case typ == wire.MsgErrorResponse && wire.DecodeError(body).Fatal():
			return nil, l.Lose(wire.DecodeError(body))
		case typ == last:
			return body, nil
		}
	}
}

// review rolls the trial back, and asks its Judge unless the error is known to stand. failed says that the server is in a failed block.
// The backend is then as it was ahead of that, or else lost.
func (l *Line) review(failed, stands, own bool) (_ bool, err error) {
	waiting, t := l.Ops, &l.trial
	l.Ops = pipeline.Queue[Op]{}
	defer func() { l.Ops = waiting }()
	run := func(statements ...string) {
		_, err := l.Ask(Query{Verbatim: true, Insist: true, Queue: func() {
			l.Close(wire.KindPortal, OwnName, Asked()) // which a failure may have left
			for _, sql := range statements {
				l.Run(sql + " " + lease.GuardSavepoint)
			}
		}})
		if err != nil {
			_ = l.Lose(err)
		}
	}
	switch {
	case failed:
		run("ROLLBACK TO")
	case t.Saved:
		run("SAVEPOINT")
	}
	if !stands {
		stands, err = t.Judge.Review(own)
	}
	l.eachSent(waiting.Pending(), func(o *Op, message []byte) {
		var parse wire.Parse
		if o.Kind == wire.MsgParse && !o.Guards && parse.Decode(message[wire.HeaderLen:]) == nil { // of the node's own, behind the Sync
			l.Drop(parse.Name)
		}
	})
	if t.Saved {
		run("ROLLBACK TO", "RELEASE")
	} else {
		run()
	}
	return stands, err
}

// eachSent pairs the trial's messages with their ops.
func (l *Line) eachSent(ops []Op, each func(o *Op, message []byte)) {
	for rest := l.trial.sent; len(ops) > 0; {
		typ, _, next, _ := wire.Cut(rest)
		if typ != wire.MsgFlush {
			each(&ops[0], rest[:len(rest)-len(next)])
			ops = ops[1:]
		}
		rest = next
	}
}

// resend sends the trial's messages from an index on, but for its guard, behind any that are queued.
func (l *Line) resend(ops []Op, from int) {
	l.Resent = plain.Now()
	l.eachSent(ops, func(o *Op, message []byte) {
		if from--; from < 0 && !o.Guards {
			l.Send = append(l.Send, message...)
			l.Push(*o)
		}
	})
	l.Write(wire.AppendEmpty(l.Send, wire.MsgFlush))
	l.Send = l.Send[:0]
}

// uphold gives the client the replies that end in its error. The server is failed again, outside the savepoint, so that it frees all the
// transaction's locks, and skips what follows.
func (l *Line) uphold(held []byte, firstSync int) error {
	ops := slices.Clone(l.Ops.Pending())
	l.Write(wire.AppendEmpty(wire.AppendDescribe(nil, wire.KindStatement, AbsentName), wire.MsgFlush))
	if _, err := l.skipUntil(wire.MsgErrorResponse); err != nil {
		return err
	}
	for len(held) > 0 {
		typ, body, rest, _ := wire.Cut(held)
		if err := l.trial.Judge.Handle(typ, body); err != nil {
			return err
		}
		held = rest
	}
	if firstSync >= 0 {
		l.Ops.DropPending()
		l.resend(ops, firstSync)
	}
	return nil
}
