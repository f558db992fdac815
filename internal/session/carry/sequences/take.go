package sequences

import (
	"cmp"
	"encoding/json"
	"slices"
	"strconv"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/lease"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
	"github.com/pgcarpool/pgcarpool/internal/session/schema"
)

// Mostly the check behind a transaction reads its values. Otherwise Take does, by a probe.

// drawsState is how far the values are read that a transaction may have drawn.
type drawsState uint8

const (
	drawsUnread drawsState = iota
	drawsAsked             // by the check
	drawsRead              // and the backend still has them
	drewNothing
)

// Taken reports whether the check has left nothing for Take.
func (w *Work) Taken() bool { return w.draws != drawsUnread }

// Unask is for a check whose row does not count.
func (w *Work) Unask() { w.draws = drawsUnread }

// CheckArgs returns the arguments with which the check reads the drawn values, or nil if it cannot.
// counts has the reads of each sequence's page so far.
func (c *Carrier) CheckArgs(counts map[uint32]string) []string {
	r := c.Reach
	if r.Kinds.Has(plain.DrawsAny) || len(r.Sequences) == 0 || len(r.Sequences) > lease.MaxSequences {
		return nil
	}
	args := make([]string, 0, 2*lease.MaxSequences)
	for _, oid := range r.Sequences {
		args = append(args, strconv.FormatUint(uint64(oid), 10), cmp.Or(counts[oid], "0"))
	}
	c.Work.draws = drawsAsked
	return args
}

// Roles says what a client may have changed of its identity. The roles that it has left may still read its values.
type Roles struct{ Role, User bool }

// TakeCheck takes the row of a check that has passed, and returns counts as that has advanced them.
func (c *Carrier) TakeCheck(row []string, counts map[uint32]string, changed func() Roles) map[uint32]string {
	w := c.Work
	if !c.MayDraw() {
		w.draws = drewNothing
	}
	if w.draws != drawsAsked {
		return counts
	}
	if counts == nil {
		counts = map[uint32]string{}
	}
	lastval, draws := lease.Draws(row)
	texts, sources := []string{"0 " + lastval}, 0
	for i, oid := range c.Reach.Sequences {
		if counts[oid] = draws[i].Count; draws[i].Drawn {
			currval := draws[i].Currval
			texts = append(texts, strconv.FormatUint(uint64(oid), 10)+" "+currval)
			if currval == lastval || currval == "" {
				sources++
			}
		}
	}
	switch {
	case len(texts) == 1:
		w.draws = drewNothing
	case len(texts) == 2 && carry.HasUnreadable([][]string{texts}) && c.takeAsOther(texts[1], changed()):
		w.draws = drawsRead
	case carry.HasUnreadable([][]string{texts}) && len(c.otherReaders(changed())) > 0:
		w.draws = drawsUnread
	case len(texts) == 2 || sources == 1 && lastval != "":
		c.Values.Absorb([][]string{texts})
		w.draws = drawsRead
	default: // only the probe can tell which sequence lastval is from
		w.draws = drawsUnread
	}
	return counts
}

// takeAsOther takes the text for the one sequence that was drawn from, whose value the backend's role may not read. It reads that as a role
// that the client has taken, as a gateway's has, and reports whether no probe is needed.
func (c *Carrier) takeAsOther(text string, changed Roles) bool {
	readers := c.otherReaders(changed)
	for _, role := range c.Reach.Roles {
		if !slices.Contains(readers, role) {
			readers = append(slices.Clip(readers), role)
		}
	}
	if len(readers) == 0 || changed.User || slices.Contains(readers, plain.Unknown) || len(c.Reach.Roles) > 1 {
		return false
	}
	oid := strings.TrimSpace(text)
	names, _ := json.Marshal(readers)
	rows, err := c.Line.Ask(relay.Query{Once: true, Queue: func() { c.Execute(lease.DrawAsOther, relay.Asked(), string(names), oid) }})
	if err != nil {
		return false
	}
	values := append(rows, []string{"", ""})[0]
	c.Values.NoteRoles(c.Reach.Roles)
	c.Values.Absorb([][]string{{"0 " + values[0], oid + " " + values[1]}})
	return true
}

// Probe is what Take needs beyond the backend.
type Probe struct {
	Roles
	HasCounts func() bool            // the server has kept its counts of reads since the mark
	Pin       func(due bool) bool    // takes a spare pin. One that is due is given even past the cap
	Elsewhere func(sql string) error // runs a script on another backend of the client's login
}

// Take reads the drawn values from an idle backend. If DDL has locked a sequence, the backend keeps the values under a pin.
// That takes a spare one, unless the client has surely drawn from that sequence.
func (c *Carrier) Take(p Probe) error {
	d := c.narrow(p.HasCounts)
	rows, err := c.probe(d, carry.OnNamed)
	if c.locked && !p.Pin(false) {
		if rows, err = c.probe(d, carry.OnDrawn); c.locked {
			p.Pin(true)
		}
	}
	switch _, refused := wire.Refusal(err); {
	case c.locked:
	case refused: // as where PL/pgSQL is not allowed; better no value than an old one
		c.Values.Forget()
		return nil
	default:
		c.Values.Absorb(c.readAsOthers(d, rows, p.Roles))
		c.endDroppedDraw(d, p, true)
	}
	return err
}

// TakeOwned is Take for an owner, whose backend keeps what it has drawn.
func (c *Carrier) TakeOwned(p Probe) {
	c.keepsDraws = c.keepsDraws || c.MayDraw()
	c.endDroppedDraw(c.whereDrawn(c.Holder.Lease()), p, false)
}

// Locked reports whether Take has met a lock.
func (c *Carrier) Locked() bool { return c.locked }

// StillLocked tries that again. Any other failure shows at the next Take.
func (c *Carrier) StillLocked() bool {
	_, _ = c.probe(c.whereDrawn(c.Holder.Lease()), carry.OnNamed)
	return c.locked
}

// narrow is whereDrawn, less what the backend's counts rule out, and with what they show of a computed name. A loss shows at the next exchange.
func (c *Carrier) narrow(hasCounts func() bool) carry.Draws {
	held := c.Holder.Lease()
	d := c.whereDrawn(held)
	ask := func(sql string) [][]string {
		rows, _ := c.Line.Ask(relay.Query{SQL: "SET LOCAL lock_timeout = 1; SET LOCAL jit = off; " + sql})
		return rows
	}
	counted := hasCounts() && !held.Detached && held.Holds&carry.Unread == 0
	if sql := c.Values.NarrowingSQL(d, held.Holds != 0); sql != "" && counted {
		if rows := ask(sql + " WHERE " + lease.UnzeroedSQL); len(rows) > 0 && hasCounts() {
			d.Narrow(rows[0])
		}
	}
	if d.Computed {
		var rows [][]string
		if counted {
			rows = ask(carry.SearchSQL(lease.UnzeroedSQL))
		}
		if !counted || !hasCounts() {
			rows = ask(carry.SearchSQL("false"))
		}
		if len(rows) > 0 {
			d.Widen(rows[0])
		}
	}
	return d
}

func (c *Carrier) probe(d carry.Draws, insists carry.Insistence) ([][]string, error) {
	rows, err := c.probeBehind("", d, insists)
	c.locked = wire.HasCode(err, wire.CodeLockTimeout)
	return rows, err
}

// probeBehind runs each part of a probe behind some commands.
func (c *Carrier) probeBehind(commands string, d carry.Draws, insists carry.Insistence) (all [][]string, err error) {
	for _, part := range c.Values.ProbeSQL(d, insists) {
		rows, err := c.Line.Ask(relay.Query{SQL: commands + part})
		if all = append(all, rows...); err != nil {
			return all, err
		}
	}
	return all, nil
}

// otherReaders returns the roles that may read a value which the backend's present role may not.
func (c *Carrier) otherReaders(changed Roles) []string {
	if changed.Role || changed.User || c.Holder.Lease().DefaultRole != carry.NoRole {
		return append([]string{carry.NoRole}, c.Values.roles...)
	}
	return c.Values.roles
}

// readAsOthers completes a probe's answer with what only those may read.
func (c *Carrier) readAsOthers(d carry.Draws, rows [][]string, changed Roles) [][]string {
	as := "SET LOCAL exit_on_error = off; "
	if changed.User {
		as += "SET LOCAL SESSION AUTHORIZATION DEFAULT; "
	}
	for _, role := range c.otherReaders(changed) {
		if !carry.HasUnreadable(rows) {
			break
		}
		if more, err := c.probeBehind(as+"SET LOCAL ROLE "+sqltext.QuoteIdent(role)+"; ", d, carry.OnDrawn); err == nil {
			rows = carry.Complete(rows, more)
		}
	}
	return rows
}

// lastvalSQL fails in the same words if nothing was drawn, and if the sequence is gone. Only the line of the server's source differs.
const lastvalSQL = "SET LOCAL lock_timeout = 1; SET LOCAL exit_on_error = off; SELECT pg_catalog.lastval() /* pgcarpool expects an error */"

// endDroppedDraw forgets lastval if the backend has drawn since, from a sequence that is gone. inDoubt says whether it does so too if that cannot be told.
func (c *Carrier) endDroppedDraw(d carry.Draws, p Probe, inDoubt bool) {
	if !d.Drops || !c.Values.HasLast() {
		return
	}
	_, err := c.Line.Ask(relay.Query{SQL: lastvalSQL})
	if err == nil || schema.IsDenial(err) {
		return
	}
	line := undefinedAt(err)
	if line != "" && c.undrawnAt == "" {
		c.undrawnAt = undefinedAt(p.Elsewhere("DISCARD SEQUENCES; SET LOCAL statement_timeout = 0; " + lastvalSQL))
	}
	if known := line != "" && c.undrawnAt != ""; known && line != c.undrawnAt || !known && inDoubt {
		c.Values.ForgetLast()
	}
}

// undefinedAt returns that line, or "" for any other outcome.
func undefinedAt(err error) string {
	if e, refused := wire.Refusal(err); refused && e.Code == "55000" {
		return e.Field('L')
	}
	return ""
}
