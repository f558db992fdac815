package carry

import (
	"slices"

	"pgcarpool/internal/session/classify"
)

// Channels is what a lease has done to the session's channels.
type Channels struct {
	pending   []classify.Command // UNLISTENs of the open transaction, and the savepoints after the first
	committed []classify.Command
	Failed    bool   // the open transaction will roll back unless it returns to a savepoint
	Lent      bool   // the backend listened on all of them, so its list is the whole truth
	Touched   bool   // a statement has listened, or ceased to, so it is too late to lend
	Received  []byte // notifications that came to the leased backend
}

// Follow takes each command that completes.
func (ch *Channels) Follow(c *classify.Command, rolledBack bool) {
	switch c.Verb {
	case classify.Unlisten, classify.UnlistenAll:
		ch.pending = append(ch.pending, *c)
	case classify.DiscardAll: // which commits by itself
		ch.committed = append(ch.committed, *c)
	case classify.Savepoint:
		if len(ch.pending) > 0 {
			ch.pending = append(ch.pending, *c)
		}
	case classify.RollbackTo:
		ch.pending, ch.Failed = ch.pending[:ch.savepoint(c.Name)+1], false
	case classify.Release:
		from := max(ch.savepoint(c.Name), 0)
		kept := slices.DeleteFunc(ch.pending[from:], func(c classify.Command) bool { return c.Verb == classify.Savepoint })
		ch.pending = ch.pending[:from+len(kept)]
	case classify.Commit, classify.Rollback:
		ch.End(!rolledBack)
	}
}

// savepoint returns the index of the latest savepoint of this name, or -1 if it is older than all.
func (ch *Channels) savepoint(name classify.Name) int {
	for i, c := range slices.Backward(ch.pending) {
		if c.Verb == classify.Savepoint && c.Name == name {
			return i
		}
	}
	return -1
}

// End takes the end of a transaction.
func (ch *Channels) End(committed bool) {
	if committed {
		ch.committed = append(ch.committed, ch.pending...)
	}
	ch.pending, ch.Failed = nil, false
}

// Drops reports whether a committed command has ended the listening on a channel.
func (ch *Channels) Drops(channel string) bool {
	return slices.ContainsFunc(ch.committed, func(c classify.Command) bool {
		return c.Verb == classify.UnlistenAll || c.Verb == classify.DiscardAll || c.Verb == classify.Unlisten && c.Name.String() == channel
	})
}
