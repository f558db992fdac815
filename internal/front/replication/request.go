package replication

import (
	"bytes"
	"context"
	"errors"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

const (
	// An insert that skips its rows gets no transaction ID, and shows only by its lock on a logged table.
	// So a role that may not look at locks is taken to have written.
	wroteSQL = `SELECT WHERE pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL
OR NOT pg_catalog.has_function_privilege('pg_catalog.pg_lock_status()'::pg_catalog.text, 'EXECUTE')`
	skippedSQL = `SELECT WHERE EXISTS (SELECT FROM pg_catalog.pg_lock_status()
WHERE CASE WHEN pg_catalog.texteq(mode, 'RowExclusiveLock') AND pg_catalog.int4eq(pid, pg_catalog.pg_backend_pid())
THEN pg_catalog.pg_relation_is_publishable(relation) END)`
	refuseSQL = "SELECT pg_catalog.current_setting('pgcarpool has refused a statement')"
)

// answer runs the request that was handed over.
func (l *logical) answer(ctx context.Context) error {
	select {
	case <-l.cancelled: // it was for an earlier one
	default:
	}
	typ, body, err := l.in.Peek()
	k := writes
	switch {
	case err != nil && !errors.Is(err, wire.ErrTooLarge):
		return err
	case typ == wire.MsgSync:
		k, l.skipping = inert, false
	case l.skipping || typ != wire.MsgQuery && typ != wire.MsgFunctionCall: // a WAL sender has no extended protocol
		l.skipping = true
		return l.take(true)
	case typ == wire.MsgFunctionCall: // nor this
		k = inert
	case err == nil:
		k = kindOf(body)
	}
	l.noteRequest(ctx, k, body)
	succeeded, err := l.run(ctx, k, l.vet(body))
	if err != nil {
		return err
	}
	if l.wrote && succeeded && l.tx == wire.TxIdle && l.tag() != "ROLLBACK" {
		err = l.secure()
	} else {
		err = l.secureCommit()
	}
	if err != nil {
		return err
	}
	if l.tx == wire.TxIdle {
		l.finish()
	}
	return l.release(wire.AppendReadyForQuery(nil, l.tx))
}

// vet returns why a request must not run, if its own text shows that.
func (l *logical) vet(body []byte) error {
	if !bytes.Contains(bytes.ToLower(body), []byte(settings.ConnectionCheck)) {
		return nil
	}
	query := plain.Query(bytes.TrimSuffix(body, []byte{0}), sqltext.DialectOf(l.conn.Param))
	if new(plain.Prover).Prove(&query, nil, func() []string { return []string{plain.Unknown} }).Kinds.Has(plain.Unwatches) {
		return settings.RefuseConnectionCheck()
	}
	return nil
}

// run takes a request up to its end, but for what it holds back. With a refusal, it only fails it.
func (l *logical) run(ctx context.Context, k kind, refusal error) (succeeded bool, err error) {
	if err = refusal; err == nil && k != inert {
		err = l.enter(ctx)
	}
	if k == reads && l.tx == wire.TxIdle && !l.barrier.StandbyNamed(ctx, l.conn) { // then a barrier waits for nobody
		k = writes
	}
	watched := err == nil && k == reads && !l.wrote
	wrapped := watched && l.tx == wire.TxIdle
	if l.wrote = l.wrote || err == nil && k == writes; wrapped {
		_, err = l.ask("BEGIN")
	}
	if failure := l.take(err == nil); failure != nil {
		return false, failure
	}
	if err == nil {
		succeeded, err = l.relayReplies(watched || l.wrote)
	}
	if watched && succeeded {
		if l.wrote, err = l.ask(wroteSQL); !l.wrote && err == nil {
			l.wrote, err = l.ask(skippedSQL)
		}
	}
	if wrapped && succeeded && err == nil {
		_, err = l.ask("COMMIT")
	}
	if err != nil {
		succeeded, err = false, l.fail(err)
	}
	for wrapped && l.tx != wire.TxIdle && err == nil {
		if _, err = l.ask("ROLLBACK"); wire.HasCode(err, wire.CodeCancelled) {
			err = nil
		}
	}
	return succeeded, err
}

// relayReplies passes a request's replies on, but for its ReadyForQuery. It holds the last success back if asked to.
func (l *logical) relayReplies(holds bool) (succeeded bool, err error) {
	for succeeded = true; ; {
		typ, err := l.next()
		trails := typ == wire.MsgParameterStatus || typ == wire.MsgNotificationResponse
		if err == nil && len(l.held) > 0 && !trails && typ != wire.MsgReadyForQuery && (typ != wire.MsgNoticeResponse || l.isStatementsNotice()) {
			if err = l.secureCommit(); err == nil { // another statement follows
				err = l.release(nil)
			}
		}
		switch {
		case err != nil:
		case typ == wire.MsgReadyForQuery:
			l.copies.Store(0)
			err = l.readStatus()
			return succeeded && err == nil, err
		case typ == wire.MsgCommandComplete && holds, trails && len(l.held) > 0:
			err = l.hold()
		case typ == wire.MsgCopyInResponse:
			l.copies.Add(1)
			err = l.conn.R.Stream(l.out)
		default:
			succeeded = succeeded && typ != wire.MsgErrorResponse
			err = l.conn.R.Stream(l.out)
		}
		if err != nil {
			return false, err
		}
	}
}

// isStatementsNotice reports whether the notice that comes next is of a level that the server never sends behind a Query's last success.
func (l *logical) isStatementsNotice() bool {
	_, body, _ := l.conn.R.PeekReport(wire.Unmetered) // the next read meets the same error
	severity := wire.DecodeError(body).Severity
	return severity == "NOTICE" || severity == "INFO"
}

func (l *logical) readStatus() error {
	_, body, err := l.conn.R.Next()
	if err == nil && len(body) != 1 {
		return wire.ErrMalformed
	} else if err == nil {
		l.tx = body[0]
	}
	return err
}

func (l *logical) hold() error {
	typ, body, err := l.conn.R.Next()
	l.held = wire.Append(l.held, typ, body)
	return err
}

// tag returns that of the success which is held back, or "".
func (l *logical) tag() string {
	_, body, _, _ := wire.Cut(l.held)
	return string(bytes.TrimSuffix(body, []byte{0}))
}

// release sends what is held back, and then more.
func (l *logical) release(more []byte) error {
	_, err := l.out.Write(append(l.held, more...))
	l.held = l.held[:0]
	return err
}

// ask runs a Query of the proxy's own, and reports whether it gave a row. What the server says unasked reaches the client.
func (l *logical) ask(sql string) (row bool, failure error) {
	l.sending.Lock()
	err := l.conn.Write(wire.AppendQuery(nil, sql))
	l.sending.Unlock()
	for err == nil {
		var typ byte
		if typ, err = l.next(); err != nil {
			break
		} else if typ == wire.MsgReadyForQuery {
			if err = l.readStatus(); err != nil {
				break
			}
			return row, failure
		}
		var body []byte
		switch typ, body, err = l.conn.R.Next(); {
		case err != nil:
		case typ == wire.MsgErrorResponse && wire.DecodeError(body).Fatal():
			err = wire.DecodeError(body)
		case typ == wire.MsgErrorResponse:
			failure = wire.DecodeError(body)
		case typ == wire.MsgNoticeResponse && backend.UndurableNotice(wire.DecodeError(body)):
			failure = errUnreplicated
		case typ == wire.MsgParameterStatus && len(l.held) > 0: // it must not overtake an earlier value
			l.held = wire.Append(l.held, typ, body)
		case typ == wire.MsgNoticeResponse, typ == wire.MsgParameterStatus, typ == wire.MsgNotificationResponse:
			_, err = l.out.Write(wire.Append(nil, typ, body))
		case typ == wire.MsgDataRow:
			row = true
		}
	}
	return false, err
}

var errUnreplicated = errors.New("the commit stopped waiting for a standby")

// fail ends the request with an error that the server has not sent for it. An open transaction fails too.
func (l *logical) fail(cause error) error {
	e, ok := errors.AsType[*wire.Error](cause)
	if errors.Is(cause, errUnreplicated) {
		return l.tellUncertain()
	} else if !ok {
		return cause
	}
	_, _, trailing, _ := wire.Cut(l.held) // all but the success
	if l.held = append(e.Append(nil), trailing...); l.release(nil) != nil {
		return errTold
	} else if e.Fatal() {
		return errTold
	}
	if l.tx == wire.TxOpen {
		if _, err := l.ask(refuseSQL); l.tx == wire.TxOpen {
			return errors.Join(err, errTold)
		}
	}
	return nil
}

// enter waits out a pause, unless the transaction has passed the gate already.
func (l *logical) enter(ctx context.Context) (err error) {
	if l.leave != nil {
		return nil
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() {
		select {
		case <-l.cancelled:
			stop(wire.Errorf(wire.CodeCancelled, "canceling statement due to user request"))
		case <-ctx.Done():
		}
	}()
	if l.leave, err = l.pool.Enter(ctx, l.client.Login, l.conn, l.dismiss); err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// finish notes the end of a transaction.
func (l *logical) finish() {
	if l.wrote = false; l.leave != nil {
		l.leave()
		l.leave = nil
	}
}
