package flush

import "cmp"

// A flush whose rows all need one lock may wait for that in the server's queue; see Job.LongWait.

// beginLongWait leaves half of the transaction's time to the rest.
func (p *program) beginLongWait(forTable bool) {
	if p.waitsLong = p.job.LongWait > 0 && p.job.ForTable == forTable; p.waitsLong {
		wait := milliseconds(min(p.job.LongWait, cmp.Or(p.backend.conn.TransactionLimit()/2, p.job.LongWait)))
		p.set("lock_timeout", wait)
		p.set("statement_timeout", wait)
	}
}

func (p *program) endLongWait() {
	if p.waitsLong {
		p.waitsLong = false
		p.set("lock_timeout", milliseconds(p.job.LockWait))
		p.set("statement_timeout", milliseconds(cmp.Or(p.job.Timeout, p.backend.patience.Statement)))
	}
}
