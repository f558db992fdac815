package ending

import (
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/request"
	"github.com/pgcarpool/pgcarpool/internal/session/sqlerr"
)

// mostRefusals is enough for a statement, and for the rollback or ping by which a pool then finds its connection broken.
// A client that asks again goes by the close alone. Its request waits for that, or all its others would fail meanwhile.
const mostRefusals = 2

// Drain answers the client of a draining node, for which nothing runs any more. It gives 57P01 as the answer to the next request.
type Drain struct {
	Tidier *Tidier

	refused int
	told    bool
	silent  bool // nothing more is answered
	begun   bool // some of the present request has come
	failed  bool // and it has had its error
}

// Wait says how long the session should wait for the client's next message.
type Wait uint8

// The waits.
const (
	AsBefore  Wait = iota
	Longer         // the client is in the middle of something
	UntilRead      // only until it has had time to read what it has been sent
)

// Told reports whether the client has been given 57P01.
func (d *Drain) Told() bool { return d.told }

// Begun reports whether the next message continues a request.
func (d *Drain) Begun() bool { return d.begun }

// Cause returns why the session ends, once its client has been told.
func (d *Drain) Cause() error {
	if d.silent {
		return ErrUnheeded
	}
	return ErrSeenOff
}

// Goodbye appends the FATAL error for a client that is idle, or has sent a BEGIN. That answers its next request.
func (d *Drain) Goodbye(out []byte, opens bool) []byte {
	d.told, d.failed, d.silent = true, true, opens
	return sqlerr.Shutdown().Append(out)
}

// Answer appends any replies to a message. opens says that it would begin a transaction.
func (d *Drain) Answer(out []byte, typ byte, body []byte, opens bool) ([]byte, Wait) {
	if !d.told && !d.begun {
		if out, tidies := d.Tidier.Answer(out, typ, body); tidies {
			return out, Longer
		}
	}
	switch {
	case d.silent, opens, typ == wire.MsgSync && !d.begun: // an error for that Sync wedges psycopg, and a plain answer misleads postgres.js 3
		d.silent = true
		return out, AsBefore
	case typ == wire.MsgFlush && !d.begun:
		return out, AsBefore
	case !request.IsSimple(typ) && typ != wire.MsgSync && typ != wire.MsgFlush:
		d.begun = true
		return out, Longer
	}
	if !d.failed {
		out = sqlerr.Shutdown().Append(out)
	}
	d.told, d.failed = true, typ == wire.MsgFlush
	if d.failed {
		return out, Longer
	}
	d.refused++
	d.begun, d.silent = false, d.refused == mostRefusals
	// Without ReadyForQuery, libpq reads on and reports only the close, and a stream of node-postgres never ends.
	return wire.AppendReadyForQuery(out, wire.TxIdle), UntilRead
}
