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
	generation uint64
	near       uint64 // a transaction ID of its time
	lots
}

type lots struct{ XIDs, Outcomes []string }

// presentSeal returns the primary's, if it has one. It needs u.mu.
func (u *Upstream) presentSeal() lots {
	if u.seal.generation != u.Generation() {
		return lots{}
	}
	return u.seal.lots
}

// renewSeal makes one if that is due. c must be an Own backend of the primary.
func (u *Upstream) renewSeal(ctx context.Context, c *Conn) error {
	u.mu.Lock()
	next, of := seal{generation: c.Generation, near: u.history.kept.xid}, Appointment{u.place(), c.server.started}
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
		next.Outcomes = append(next.Outcomes, [...]string{"committed", "aborted"}[lot%2])
	}
	rows, err := c.Script(ctx, sql.String())
	if _, refused := wire.Refusal(err); refused {
		if failure := c.within(ctx, func() error { _, err := c.script("ROLLBACK"); return err }); failure != nil || Withheld(err) {
			err = failure
		}
	}
	if err == nil { // an empty transaction's commit does not wait for the disk
		err = flushLog(locallyDurable, func(sql string) error { _, err := c.Script(ctx, sql); return err })
	}
	if err != nil && !Withheld(err) {
		return err
	}
	next.XIDs = slices.Concat(rows...)
	u.amend(of, func(e *entry) { e.Seal = next.lots })
	u.mu.Lock()
	defer u.mu.Unlock()
	u.seal = next
	return nil
}

// readSeal finds out whether the server of a host that the node has left has the primary's seal.
func (u *Upstream) readSeal(c *Conn) error {
	u.mu.Lock()
	s, left, starts := u.presentSeal(), slices.Contains(u.former, c.place()), u.primary == identity{}
	if u.mu.Unlock(); starts {
		later, _ := u.followers(c.appointment(), false)
		for _, e := range later {
			s, left = e.Seal, true
		}
	}
	if !left || len(s.XIDs) == 0 || strings.Trim(strings.Join(s.XIDs, ""), "0123456789") != "" {
		return nil
	}
	row, err := c.readRow(alike+"SELECT pg_xact_status('"+strings.Join(s.XIDs, "'), pg_xact_status('")+"')", len(s.XIDs))
	c.sealed = slices.Equal(row, s.Outcomes)
	return err
}
