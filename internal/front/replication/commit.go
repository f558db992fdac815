package replication

import (
	"bytes"
	"context"
	"errors"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/upstream/barrier"
)

// commits is what decides whether a success must wait for a barrier.
type commits struct {
	ticket barrier.Ticket   // from before the request
	query  *plain.Statement // the request, if it may be proved to have only read
	dirty  bool             // an earlier one may have left temporary objects, which no proof would see
}

// noteRequest takes a request that is about to run. The body is nil if it is too long.
func (l *logical) noteRequest(ctx context.Context, k kind, body []byte) {
	l.ticket, l.query = barrier.TicketFor(l.conn), nil
	twoPhase := func() bool { return bytes.Contains(bytes.ToLower(body), []byte("prepare")) } // for which no new commit shows
	if k == writes && body != nil && l.tx == wire.TxIdle && !l.dirty && !twoPhase() && !sqltext.HidesASCII(l.conn.Param("client_encoding")) {
		l.query = new(plain.Query(bytes.Clone(bytes.TrimSuffix(body, []byte{0})), sqltext.DialectOf(l.conn.Param)))
		l.ticket = l.barrier.FreshTicketFor(ctx, l.conn)
	}
}

// onlyRead proves the request against the definitions that the server has now.
func (l *logical) onlyRead() bool {
	if l.query == nil {
		return false
	}
	var prover plain.Prover
	verdicts := []*plain.Verdict{prover.Prove(l.query, nil, func() []string { return []string{plain.Unknown} })}
	ask := catalog.ByScript(func(sql string) ([][]string, error) { return l.pool.ScriptAs(l.staying, l.client.Login, sql) })
	_, err := prover.Refresh(ask, plain.Now(), verdicts)
	v := verdicts[0]
	return err == nil && v.Level == plain.Plain && !v.Kinds.Has(plain.Writes|plain.Skips|plain.SkipsWithin)
}

// secureCommit makes the commit that is held back durable, if there is one, while the connection goes on to other work.
func (l *logical) secureCommit() error {
	if tag := l.tag(); !l.wrote || tag != "COMMIT" && tag != "PREPARE TRANSACTION" {
		return nil
	}
	return l.secure()
}

// secure waits for a barrier. Without one, the client cannot be told of its success.
func (l *logical) secure() error {
	read, b := false, l.conn.Bookmark("", "")
	if l.barrier.Secure(l.staying, l.conn, barrier.Doubt{Ticket: l.ticket, End: &b.LSN, Applies: l.conn.Applies(settings.Set{}), Spared: func() bool { read = l.onlyRead(); return read }}) != nil {
		return l.tellUncertain()
	}
	if !read {
		l.dirty = true
		l.pool.NoteWrite(b)
	}
	return nil
}

func (l *logical) tellUncertain() error {
	l.countUncertain()
	l.held = wire.Uncertain().Append(l.held[:0])
	return errors.Join(errTold, l.release(wire.AppendReadyForQuery(nil, wire.TxIdle)))
}
