package backend

// A transaction that is serializable, read-only and deferrable waits for all serializable writers to end. A role's
// defaults may ask for that, or for a serializable one on a standby, which refuses it. No query of the proxy's own needs that level.

// Undeferred keeps a transaction from that wait and that refusal. It must precede the first query.
const Undeferred = "SET transaction_isolation = 'read committed'"

// ReadOnlyDefault is the one of those three settings that the server reports.
const ReadOnlyDefault = "default_transaction_read_only"

// MayDefer reports whether c's next transaction may wait, or be refused.
func (c *Conn) MayDefer() bool {
	return c.Param(ReadOnlyDefault) == "on" || c.Param("in_hot_standby") == "on"
}

// discarding returns the scripts for DISCARD ALL, which must be alone in its transaction. So the default is lowered, until that resets it.
func (c *Conn) discarding() []string {
	if c.MayDefer() {
		return []string{"SET default_transaction_isolation = 'read committed'", "DISCARD ALL"}
	}
	return []string{"DISCARD ALL"}
}

func (c *Conn) discardAll() error {
	for _, sql := range c.discarding() {
		if _, err := c.script(sql); err != nil {
			return err
		}
	}
	return nil
}
