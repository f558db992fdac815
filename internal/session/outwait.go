package session

import (
	"bytes"
	"math"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/pipeline"
)

// outwait runs the wait of a request's first message under the client's statement_timeout. Where a refusal would end the
// session, it then waits for as long as the pool allows: directly, a SET or a free lock would not have timed out.
func (s *session) outwait(typ byte, body []byte, wait func(limit time.Duration) *wire.Error) *wire.Error {
	e := wait(0)
	if e != nil && e.Code == wire.CodeCancelled && !s.cancelled.Load() && s.wouldBeReliedOn(typ, body) {
		return wait(math.MaxInt64)
	}
	return e
}

// wouldBeReliedOn is isReliedOn for as much of a request as has been read. It consumes nothing.
func (s *session) wouldBeReliedOn(typ byte, body []byte) bool {
	most, parsed, rest := nothingAtStake, false, s.in.Buffered()
	for whole := true; whole && typ != wire.MsgSync; typ, body, rest, whole = wire.Cut(rest) {
		if typ == wire.MsgQuery && len(rest) < len(s.in.Buffered()) { // inside a pipeline, where needOf would drop the unnamed statement
			return most != nothingAtStake
		}
		if n := s.needOf(typ, body); n.first != nil && (typ != wire.MsgBind || !parsed || len(s.bind.Statement) > 0) {
			most = max(most, s.stakeOf(n.first, n.params))
		}
		if typ == wire.MsgClose || typ == wire.MsgFunctionCall || typ == wire.MsgParse && bytes.HasPrefix(body, []byte(psycopgStatement)) {
			most = max(most, awaited)
		}
		if parsed = parsed || typ == wire.MsgParse; typ == wire.MsgQuery || typ == wire.MsgFunctionCall {
			break
		}
	}
	rest = bytes.TrimPrefix(rest, wire.AppendEmpty(nil, wire.MsgFlush))
	return most >= assumed || most == awaited && pipeline.EndsInReady(typ) && (len(rest) > 0 || s.socket.Readable())
}
