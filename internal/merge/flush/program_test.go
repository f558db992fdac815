package flush

import (
	"errors"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/merge/batch"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

type reply struct {
	typ  byte
	body []byte
}

func errorReply(severity, code string) reply {
	return reply{wire.MsgErrorResponse, (&wire.Error{Severity: severity, Code: code}).Append(nil)[wire.HeaderLen:]}
}

// Only an error ahead of the Sync, a deferred check's or the transaction's timeout proves a rollback. Only ReadyForQuery proves a commit.
func TestHowATransactionEnded(t *testing.T) {
	const committed, rolledBack, uncertain = "committed", "rolled back", "uncertain"
	var (
		ran      = []reply{{typ: wire.MsgParseComplete}, {typ: wire.MsgBindComplete}, {wire.MsgCommandComplete, []byte("COPY 2\x00")}}
		ready    = reply{wire.MsgReadyForQuery, []byte{wire.TxIdle}}
		noticeOf = func(routine string) reply {
			return reply{wire.MsgNoticeResponse, []byte("SWARNING\x00VWARNING\x00C01000\x00Mwarning\x00R" + routine + "\x00\x00")}
		}
		after = func(n int, more ...reply) []reply { return append(ran[:n:n], more...) }
	)
	for name, c := range map[string]struct {
		replies []reply
		want    string
	}{
		"ready":                        {after(3, ready), committed},
		"a notice at the commit":       {after(3, noticeOf("explain_ExecutorEnd"), ready), committed},
		"no standby":                   {after(3, noticeOf("SyncRepWaitForLSN"), ready), uncertain},
		"a bad row":                    {after(2, errorReply("ERROR", "23505"), ready), rolledBack},
		"a bad row, then silence":      {after(2, errorReply("ERROR", "23505")), rolledBack},
		"terminated among the rows":    {after(2, errorReply("FATAL", "57P01")), rolledBack},
		"a deferred check":             {after(3, errorReply("ERROR", "23503"), ready), rolledBack},
		"full disk at the commit":      {after(3, errorReply("ERROR", "53100"), ready), rolledBack},
		"bad disk at the commit":       {after(3, errorReply("ERROR", "58030"), ready), rolledBack},
		"bad disk, and then a crash":   {after(3, errorReply("ERROR", "58030")), uncertain},
		"cancelled at the commit":      {after(3, errorReply("ERROR", "57014"), ready), uncertain},
		"terminated at the commit":     {after(3, errorReply("FATAL", "57P01")), uncertain},
		"timed out before the commit":  {after(3, errorReply("FATAL", "25P04")), rolledBack},
		"silence among the rows":       {after(2), uncertain},
		"silence at the commit":        {after(3), uncertain},
		"another count than was sent":  {after(2, reply{wire.MsgCommandComplete, []byte("COPY 1\x00")}, ready), uncertain},
		"ready before the last answer": {after(2, ready), uncertain},
	} {
		p := &program{backend: &Backend{prepared: map[*Statement]*prepared{}}}
		p.begin()
		p.query(&Statement{SQL: "COPY"}, step{role: forRows, end: 2, onTag: readCopyTag})
		p.sync()
		for _, r := range c.replies {
			if p.handle(r.typ, r.body) != nil {
				break
			}
		}
		p.abort(errors.New("the connection has ended"), true)
		got := committed
		if p.ended[0].uncertain != nil {
			got = uncertain
		} else if p.ended[0].failure != nil {
			got = rolledBack
		}
		if got != c.want {
			t.Errorf("%s: %s, want %s", name, got, c.want)
		}
	}
}

// The guards may have turned every row away before a later step fails.
func TestRollbackWithNoRowsLeftBlamesNone(t *testing.T) {
	p := &program{backend: new(Backend), job: new(Job)}
	for _, code := range []string{"42501", wire.CodeLockTimeout} {
		if result := p.rolledBack(&failure{err: wire.Errorf(code, "refused")}); result.End != batch.RolledBack || result.Cause != batch.NoFault {
			t.Errorf("%s: got %+v", code, result)
		}
	}
}
