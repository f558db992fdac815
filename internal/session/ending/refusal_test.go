package ending

import (
	"errors"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/sqlerr"
	"github.com/pgcarpool/pgcarpool/internal/session/txn"
)

func TestRefusals(t *testing.T) {
	full := wire.Errorf("53300", "no backend")
	for _, c := range []struct {
		sql             string
		st              Statement
		client          Client
		followed        bool
		cause           *wire.Error
		atFirst, atLast Outcome
	}{
		{sql: "INSERT INTO t VALUES (1)", followed: true, cause: full, atFirst: Fail, atLast: Fail},
		{sql: "SELECT lock()", st: Statement{Leaves: true}, cause: full, atFirst: Fail, atLast: Fail},
		{sql: "SELECT lock()", st: Statement{Leaves: true}, followed: true, cause: full, atFirst: Fatal, atLast: FailAndDoom},
		{sql: "SET a.b = 1", st: Statement{Sets: true}, cause: full, atFirst: Fatal, atLast: FailAndDoom},
		{sql: "SET a.b = 1", st: Statement{Sets: true}, client: Client{Attached: true}, cause: full, atFirst: Fatal, atLast: Fatal},
		{sql: "SET a.b = 1", st: Statement{Sets: true}, client: Client{Cancelled: true}, cause: sqlerr.Cancelled(), atFirst: Fail, atLast: Fail},
		{sql: "SET a.b = 1", st: Statement{Sets: true}, client: Client{InBlock: true}, cause: full, atFirst: Fail, atLast: Fail},
		{sql: "BEGIN; SET a.b = 1", st: Statement{Sets: true}, cause: full, atFirst: Fail, atLast: Fail},
		{sql: `SAVEPOINT "a"`, st: Statement{Savepoint: true}, client: Client{InBlock: true}, cause: full, atFirst: Fatal, atLast: FailAndDoom},
		{sql: `SAVEPOINT "a"`, st: Statement{Savepoint: true}, client: Client{InBlock: true}, cause: sqlerr.Aborted(), atFirst: Fail, atLast: Fail},
	} {
		c.st.Summary, c.client.Followed = new(classify.Summary), func() bool { return c.followed }
		c.st.Classify([]byte(c.sql), sqltext.Dialect{})
		r := Refusal{Cause: c.cause}
		r.Add(c.st)
		if first, last := r.AtFirst(c.client, true), r.AtLast(c.client); first != c.atFirst || last != c.atLast {
			t.Errorf("%+v: outcomes %d and %d", c, first, last)
		}
	}
}

// typesOf returns the first byte of each message.
func typesOf(out []byte) (types string) {
	for typ, _, rest, whole := wire.Cut(out); whole; typ, _, rest, whole = wire.Cut(rest) {
		types += string(typ)
	}
	return types
}

func TestDrainAnswersTidyingAndRefusesTwice(t *testing.T) {
	unlocked := false
	d := Drain{Tidier: &Tidier{Txn: new(txn.State), Dialect: new(sqltext.Dialect), Unlock: func() { unlocked = true }}}
	for _, step := range []struct{ sql, replies string }{
		{"ROLLBACK; RESET ALL", "CCZ"}, {"SELECT pg_advisory_unlock_all()", "TDCZ"}, {"ROLLBACK; SELECT 2", "EZ"}, {"ROLLBACK", "EZ"}, {"SELECT 2", ""},
	} {
		if out, _ := d.Answer(nil, wire.MsgQuery, []byte(step.sql+"\x00"), false); typesOf(out) != step.replies {
			t.Errorf("%s gets %q, not %q", step.sql, typesOf(out), step.replies)
		}
	}
	if !unlocked || !errors.Is(d.Cause(), ErrUnheeded) {
		t.Errorf("unlocked: %v; cause: %v", unlocked, d.Cause())
	}
}
