package flush

import "pgcarpool/internal/pg/wire"

// An extension's C code may send a notice about any value, and in a batch that has no owner. So a flush that runs such
// code reads its rows' replies before it commits. A notice fails it, and the row is found and runs alone, like a bad one.

var errNoticed = wire.Errorf("01000", "a row has drawn a notice")

func isLog(e *wire.Error) bool { return e.Severity == "LOG" || e.Severity == "DEBUG" }

// hear takes a notice that a step has drawn.
func (p *program) hear(s *step, body []byte) {
	if p.noticed == nil && s.role == forRows && s.end > 0 && p.rows[s.first].Form.Shape.Plan.Noisy && !isLog(wire.DecodeError(body)) {
		p.noticed = &failure{err: errNoticed, step: *s, bound: p.bound}
	}
}

// awaitNotices sends what has been queued, and ends the transaction if that fails or draws a notice.
func (p *program) awaitNotices() *failure {
	if failure := p.pause(p.backend.patience.Commit); failure != nil || p.noticed == nil {
		return failure
	}
	p.rollBack()
	p.runHarmless() // whatever becomes of it, its Sync has nothing to commit
	return p.noticed
}
