package flush

import (
	"errors"
	"io"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// A flush holds its rows' results and notices until it has committed. If those could be too many, it commits only
// once it has read them. If they are, it drops them and rolls back, and the rows' sessions stream them.
// The server must end it if the node stops meanwhile. Without limitTime it does so only for an idle block.

// maxReplies is several times what a batch is expected to get.
const maxReplies = 4 << 20

var (
	errOverflow  = errors.New("the batch's results and notices are too large")
	errWithdrawn = errors.New("a client has withdrawn its row")
)

// commit ends the flush's transaction.
func (p *program) commit() ending {
	switch {
	case p.job.Withdrawn != nil:
		return p.commitAsBlock()
	case !p.mayOverflow():
	case p.backend.patient != nil || p.backend.conn.TransactionLimit() == 0:
		return p.commitAsBlock()
	default:
		if failure := p.readAhead(); failure != nil {
			return ending{failure: failure}
		}
	}
	p.sync()
	return p.run()[0]
}

func (p *program) mayOverflow() bool {
	var most int64
	for _, r := range p.rows {
		if p.ownStatement(r.Form) != &r.Form.own {
			return true
		} else if !r.answeredHere() || r.Form.Shape.Plan.Code != nil {
			most += int64(r.Form.computed)
		}
	}
	return most > maxReplies
}

func (p *program) readAhead() *failure {
	p.room = new(maxReplies)
	failed := p.pause(p.backend.patience.Commit)
	overflowed := *p.room < 0
	if p.room = nil; failed != nil || !overflowed {
		return failed
	}
	return p.overflow()
}

func (p *program) overflow() *failure {
	for _, r := range p.rows {
		r.Overflowed = r.Form.computed > 0
	}
	return p.undo(&failure{err: errOverflow})
}

func (p *program) undo(cause *failure) *failure {
	p.misfit = false
	p.call(&rollBack)
	if p.runHarmless(); p.status != wire.TxIdle { // it has not committed in any case
		p.backend.lost = true
	}
	return cause
}

var beginBlock = Statement{SQL: "BEGIN", light: true}

// commitAsBlock makes a block of the transaction, once its rows have run. Its COMMIT is judged like a Sync.
func (p *program) commitAsBlock() ending {
	p.set("idle_in_transaction_session_timeout", milliseconds(StuckAfter))
	p.set("statement_timeout", []byte("0"))
	p.call(&beginBlock)
	p.sync()
	p.room = new(maxReplies)
	end := p.run()[0]
	overflowed := *p.room < 0
	if p.room = nil; p.status != wire.TxIdle && !end.committed() {
		p.backend.lost = true
	}
	switch {
	case end.failure != nil:
		return end
	case end.uncertain != nil: // no Sync commits a block
		return ending{failure: &failure{err: p.backend.lose(end.uncertain)}}
	case overflowed:
		return ending{failure: p.overflow()}
	case p.job.Withdrawn != nil && p.job.Withdrawn():
		return ending{failure: p.undo(&failure{err: errWithdrawn})}
	}
	p.out, p.steps = wire.AppendQuery(p.out, "COMMIT"), append(p.steps, step{role: forCommit})
	p.current.bookmark = end.bookmark
	return p.run()[1]
}

// dropsReply skips the next message if it is a result or a notice for which there is no room.
func (p *program) dropsReply() (bool, error) {
	if p.room == nil {
		return false, nil
	}
	in := p.backend.conn.R
	typ, length, err := in.Header()
	if err != nil || typ != wire.MsgDataRow && typ != wire.MsgNoticeResponse {
		return false, err
	}
	if w := p.backend.patient; w != nil && *p.room >= 0 && length > *p.room && w.TakeRoom(length) {
		return false, nil
	}
	if *p.room -= length; *p.room >= 0 {
		return false, nil
	}
	return true, in.Stream(io.Discard)
}
