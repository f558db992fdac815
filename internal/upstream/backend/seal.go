package backend

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// A host to which a mirrored disk has returned looks like an old primary that has got ahead: both have the timeline, and a
// longer log. So after such a move the node commits and rolls back empty transactions by lot. Only a server
// that has this one's history knows their outcomes.

const (
	sealLength = 40
	sealLife   = 1 << 20 // transactions; by default a server keeps the outcomes of fifty times as many
)

// seal is those transactions.
type seal struct {
	generation     uint64
	near           uint64 // a transaction ID of its time
	xids, outcomes []string
}

// renewSeal makes one if that is due. c must be an Own backend of the primary.
func (u *Upstream) renewSeal(ctx context.Context, c *Conn) error {
	u.mu.Lock()
	next := seal{generation: c.Generation, near: u.history.kept.xid}
	due := (u.seal.generation != next.generation || next.near > u.seal.near+sealLife) &&
		slices.ContainsFunc(u.former, func(p Place) bool { return p.Timeline != 0 && p.lineage() == u.lineage })
	u.mu.Unlock()
	if !due {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, u.config.ConnectTimeout)
	defer cancel()
	var sql strings.Builder
	for _, lot := range rand.Perm(sealLength) {
		sql.WriteString("BEGIN; SELECT pg_catalog.pg_current_xact_id(); " + [...]string{"COMMIT;", "ROLLBACK;"}[lot%2])
		next.outcomes = append(next.outcomes, [...]string{"committed", "aborted"}[lot%2])
	}
	rows, err := c.Script(ctx, sql.String())
	if _, refused := wire.Refusal(err); refused {
		if failure := c.within(ctx, func() error { _, err := c.script("ROLLBACK"); return err }); failure != nil || Withheld(err) {
			err = failure
		}
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if next.xids = slices.Concat(rows...); err == nil {
		u.seal = next
	}
	return err
}

// readSeal finds out whether the server of a host that the node has left has the primary's seal.
func (u *Upstream) readSeal(c *Conn) error {
	u.mu.Lock()
	s, left := u.seal, slices.Contains(u.former, c.place())
	u.mu.Unlock()
	if !left || s.generation != u.Generation() || len(s.xids) == 0 {
		return nil
	}
	row, err := c.readRow(alike+"SELECT pg_xact_status('"+strings.Join(s.xids, "'), pg_xact_status('")+"')", len(s.xids))
	c.sealed = slices.Equal(row, s.outcomes)
	return err
}
