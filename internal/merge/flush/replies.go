package flush

import (
	"errors"
	"io"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// A flush holds its rows' results and notices until it has committed. If those could be too many, it sends its Sync only
// once it has read them. If they are, it drops them and rolls back, and the rows' sessions stream them.
// It waits so only where the server would end it, or a stopped node would keep its keys locked.

// maxReplies is several times what a batch is expected to get.
const maxReplies = 4 << 20

var errOverflow = errors.New("the batch's results and notices are too large")

// commit ends the flush's transaction.
func (p *program) commit() ending {
	if p.backend.ServerEndsStuckFlushes() && p.mayOverflow() {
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
		if !r.answeredHere() || r.Form.Shape.Plan.Code != nil {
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
	for _, r := range p.rows {
		r.Overflowed = r.Form.computed > 0
	}
	p.misfit = false
	p.call(&rollBack)
	p.runHarmless() // if that fails, it has not committed either
	return &failure{err: errOverflow}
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
	if *p.room -= length; *p.room >= 0 {
		return false, nil
	}
	return true, in.Stream(io.Discard)
}
