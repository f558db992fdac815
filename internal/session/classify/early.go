package classify

import "github.com/pgcarpool/pgcarpool/internal/pg/sqltext"

// precedesSnapshot reports whether a statement fails, or loses its point, after its transaction's first query.
func (c cursor) precedesSnapshot() bool {
	if !c.is("set") && !c.is("begin") && !c.is("start") {
		return c.is("lock") || c.is("wait")
	}
	return c.finds("isolation") || c.finds("write") || c.finds("deferrable") || c.finds("snapshot") ||
		c.finds("transaction_isolation") || c.finds("transaction_read_only") || c.finds("transaction_deferrable")
}

// repeatable reports whether a statement is a LOCK, or sets the transaction's modes, and does nothing when it runs a second time.
func (c cursor) repeatable() bool {
	modes := c.is("begin") || c.is("start") || c.take("set", "transaction") || c.take("set", "transaction_isolation") || c.take("set", "local", "transaction_isolation")
	return c.is("lock") || modes && !c.is(".") && !c.finds("deferrable") && !c.finds("snapshot")
}

// maxLead bounds what Lead returns.
const maxLead = 16

// Lead returns the repeatable statements with which a text starts, or none if another also belongs ahead of the snapshot.
func Lead(sql []byte, d sqltext.Dialect) (lead []string) {
	leading, adjusted := true, false
	for c := newCursor(sql, d); c.tok.Kind != sqltext.EOF; c.advance() {
		if c.atEnd() {
			continue
		}
		start := c.tok.Start
		passed := c.is("set") && !c.precedesSnapshot() && !c.repeatable() // another setting, which could matter only to a LOCK
		adjusted = adjusted || passed
		if leading = leading && len(lead) < maxLead && (passed || c.repeatable() && (!adjusted || c.is("set"))); !leading && c.precedesSnapshot() {
			return nil
		}
		for !c.atEnd() {
			c.advance()
		}
		if leading && !passed && c.tok.Kind != sqltext.EOF {
			lead = append(lead, string(sql[start:c.tok.Start]))
		}
	}
	return lead
}
