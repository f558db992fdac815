package statements

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
)

// The server reads a time such as 'now' when it parses a statement, so no other copy would have the same. Its client keeps the
// backend if it can. Otherwise see passedTime.

func (c *Client) mayHaveTime(st *prepared.Statement) bool {
	summary := c.Summary(st)
	return summary.Plannable && summary.Strings
}

// DeclaresNow reports whether a statement is known to need a pin before it is parsed.
func (c *Client) DeclaresNow(st *prepared.Statement) bool {
	return c.mayHaveTime(st) && classify.DeclaresNow(st.SQL, c.Env.Dialect)
}

// PreparesNow reports whether a classified text has the PREPARE of such a statement.
func (c *Client) PreparesNow(text *prepared.Statement) bool {
	return text.Summary.Strings && slices.ContainsFunc(text.Summary.Commands, func(p classify.Command) bool {
		return p.Verb == classify.Prepare && classify.DeclaresNow(text.SQL[p.Start:p.End], c.Env.Dialect)
	})
}

// noteClock follows the making of a named statement.
func (c *Carrier) noteClock(st *prepared.Statement) {
	if c.client.mayHaveTime(st) && len(classify.ClockLiterals(st.SQL, c.dialect())) > 0 {
		st.Freeze, st.Began = prepared.Untried, c.holder.Lease().Since
		c.Reach.Kinds |= plain.Statements
	}
}

// freeze reports whether an idle backend must be kept for its copies. Unless it was so already, or one took its pin ahead, pins must be
// plenty: drivers keep statements for good, and others cannot do without a pin. It stops if the backend is lost.
func (c *Carrier) freeze(was bool, sparePin func() bool) (frozen bool) {
	for _, st := range c.client.Named {
		if st.Freeze == prepared.Untried {
			if st.Freeze = c.tryClock(st); c.Line.Broken != nil {
				return was
			}
		}
		if st.Frozen() && c.client.Copy(st) != prepared.Ready || st.Freeze == prepared.Found && !was && !sparePin() {
			st.Freeze = prepared.Spent
		}
		frozen = frozen || st.Frozen()
	}
	return frozen
}

const codeBadTime = "22007"

// tryClock finds out whether the server reads a clock word as a time. Only then does it refuse another word in its place.
func (c *Carrier) tryClock(st *prepared.Statement) prepared.Freeze {
	if c.client.DeclaresNow(st) {
		return prepared.Declared
	} else if c.mayBeTimes(st, classify.ClockLiterals(st.SQL, c.dialect())) {
		return prepared.Found
	}
	return prepared.NoTime
}

// mayBeTimes parses a statement in which some literals have lost their clock words. It reports false only if the server shows that none is a time.
func (c *Carrier) mayBeTimes(st *prepared.Statement, literals []classify.ClockLiteral) bool {
	const maxSplit = 16
	n := len(literals)
	if n == 0 {
		return false
	}
	err := c.Try(classify.WithoutClock(st.SQL, literals), st.Params(), false)
	e, refused := wire.Refusal(err)
	switch {
	case err == nil:
		return false
	case !refused || e.Code == codeBadTime || n > maxSplit || !slices.Contains([]string{"22", "23", "42"}, e.Class()):
		return true
	}
	// It was an enum's label, a domain's value or a name, which has hidden those behind it.
	return n > 1 && (c.mayBeTimes(st, literals[:n/2]) || c.mayBeTimes(st, literals[n/2:]))
}
