package output

import (
	"bytes"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
)

// Notice puts one where a direct client would get it. The op is nil if the backend is idle.
func (q *Queue) Notice(o *relay.Op, body []byte) {
	var follows bool
	*q.Pending, follows = q.Request.InsertNotice(*q.Pending, o, body)
	if follows && wire.DecodeError(body).Class() != "57" { // a backend's warning of a crash must not let a success out
		q.Completed = false
	}
}

// BoundNotices keeps them from piling up behind a reply that is held back.
func (q *Queue) BoundNotices() error {
	if q.Request.Noticed <= MaxWhole {
		return nil
	}
	return flushFirst(q.Pending, q.Client, q.Request.Noticed)
}

// Error adds one as the client's own text would have got it. query is valid only while its request is a simple Query.
func (q *Queue) Error(o *relay.Op, e *wire.Error, body, query []byte) {
	*q.Pending = q.Request.AppendError(*q.Pending, o, e, body, q.Request.Converted() && q.failsInResult(e, query))
}

// failsInResult reports whether an insert has run, and its result has a character that its client's encoding lacks.
func (q *Queue) failsInResult(e *wire.Error, query []byte) bool {
	conn := q.Line.Conn
	return e.Field(wire.FieldRoutine) == "report_untranslatable_char" && e.Field(wire.FieldContext) == "" &&
		conn.Param("client_encoding") != conn.Param("server_encoding") && !bytes.Contains(bytes.ToLower(query), []byte("convert"))
}
