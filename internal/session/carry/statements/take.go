package statements

import (
	"bytes"
	"slices"
	"unicode/utf8"

	"github.com/pgcarpool/pgcarpool/internal/merge"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/session/reach"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
)

// Follow applies a PREPARE, DEALLOCATE or DISCARD ALL of a text that has completed. A rollback undoes none.
func (c *Carrier) Follow(command *classify.Command, sql []byte) {
	switch command.Verb {
	case classify.Prepare:
		c.followPrepare(command, sql)
	case classify.Deallocate:
		c.client.Put(command.Name.Bytes(), nil)
	default:
		c.client.DropNamed()
	}
}

func (c *Carrier) followPrepare(p *classify.Command, sql []byte) {
	all := c.client
	if all.RoomFor(p.End-p.Head) != nil {
		c.NoteUnfollowed()
		return
	}
	source := bytes.Clone(sql[p.Head:p.End])
	st := &prepared.Statement{Source: source, SQL: source[p.Start-p.Head:], Reading: all.Reading(), Beside: all.Temporaries, Native: true}
	if st.Beside.Unread() && classify.MayGiveName(sql[p.End:]) {
		st.Beside = st.Beside.Before(sql[p.End:], nil)
	}
	if st.SourceOffset, st.Offset = p.Head, p.Start; c.dialect().UTF8 {
		st.SourceOffset, st.Offset = p.Runes, p.Runes+utf8.RuneCount(sql[p.Head:p.Start])
	}
	all.Put(p.Name.Bytes(), st)
	all.SetCopy(st, prepared.Ready)
	c.noteClock(st)
	c.noteProof(st)
	c.noteLent(p.Name)
	c.Reach.Kinds |= plain.Releases
}

// NoteUnfollowed takes a PREPARE whose statement stays on the backend, and so pins it.
func (c *Carrier) NoteUnfollowed() {
	c.Work.Unfollowed = true
	c.Reach.Kinds |= reach.Holding
}

func (c *Carrier) noteLent(name classify.Name) {
	if !slices.Contains(c.Work.lent, name) {
		c.Work.lent = append(c.Work.lent, name)
	}
}

// HasNative reports whether only the backend knows the types of one of the client's statements.
func (c *Carrier) HasNative() bool {
	return slices.ContainsFunc(c.Work.lent, func(name classify.Name) bool {
		st := c.client.Named[name]
		return st != nil && st.Native
	})
}

// Take moves an idle backend's changes to the client's statements into the Client. It reports whether the backend must be pinned for
// one that has the time of its Parse. sparePin takes a pin if those are plenty.
func (c *Carrier) Take(sparePin func() bool) (frozen bool, err error) {
	held := c.holder.Lease()
	frozen = held.Holds&carry.Frozen != 0
	unheard := held.Failed && c.Reach.Kinds.Has(plain.Statements) // a Query's last statement does not complete if its commit fails
	if unheard {
		c.Reach.Kinds |= reach.Holding
	}
	if unheard || (held.Owns || held.Shares) && c.Reach.Unproved && len(c.client.Named) > 0 {
		if err := c.dropUnlisted(); err != nil {
			return frozen, err
		}
	}
	if frozen || c.Reach.Kinds.Has(plain.Statements) {
		if frozen = c.freeze(frozen, sparePin); c.Line.Broken != nil {
			return held.Holds&carry.Frozen != 0, relay.ErrLost
		}
	}
	return frozen, c.reclaim()
}

// dropUnlisted drops the statements that the backend was given, and no longer has.
func (c *Carrier) dropUnlisted() error {
	rows, err := c.Line.Ask(relay.Query{SQL: "SELECT name FROM pg_catalog.pg_prepared_statement()"})
	if err != nil {
		return err
	}
	listed := map[classify.Name]bool{}
	for _, row := range rows {
		listed[classify.NameOf([]byte(row[0]))] = true
	}
	for name, st := range c.client.Named {
		if !listed[name] && c.client.Copy(st) != prepared.Absent {
			c.client.Put(name.Bytes(), nil)
		}
	}
	return nil
}

// reclaim learns the types of the statements that PREPARE has made, and closes them: any other that the
// backend lists as made so is a function's.
func (c *Carrier) reclaim() error {
	l, all := c.Line, c.client
	for _, name := range c.Work.lent {
		if st := all.Named[name]; st != nil && st.Native {
			if err := c.adopt(name.Bytes(), st); err != nil {
				return err
			}
		}
	}
	for names := range slices.Chunk(c.Work.lent, 256) {
		for _, name := range names {
			if st := all.Named[name]; st != nil && !st.Frozen() && (!st.Stays || !c.holder.Lease().Owns) {
				l.Drop(name.Bytes())
				all.SetCopy(st, prepared.Absent)
			}
		}
		l.Sync(relay.Hidden())
		if err := l.Exchange(); err != nil {
			return err
		}
	}
	c.Work.lent = nil
	return nil
}

// adopt waits for no lock, since the client's answer waits with it. The server gives the parameters before it takes any.
func (c *Carrier) adopt(name []byte, st *prepared.Statement) error {
	l := c.Line
	_, err := l.Ask(relay.Query{SQL: impatientSQL, Queue: func() { l.Describe(wire.KindStatement, name, relay.Op{Learns: true}) }})
	if e, refused := wire.Refusal(err); err != nil && (!refused || !l.Answer.Typed && e.Code != "26000") { // it exists, and its types are still unknown
		return err
	}
	st.Native, st.Declared = false, l.Answer.Params
	var desc *merge.Description
	if err == nil { // otherwise its tables are gone or locked, and its next use tells
		desc = &merge.Description{Params: l.Answer.Params, Fields: l.Answer.Fields}
	}
	c.client.Describe(st, desc)
	return nil
}

// ClosePlaced queues the closing of all that the backend has under the client's names.
func (c *Carrier) ClosePlaced() {
	kept := c.Residue
	placed := kept.Placed()
	c.client.Leave()
	for i := range placed {
		c.Line.Close(wire.KindStatement, placed[i].Bytes(), relay.Op{Hidden: true, Asked: true, Undone: func() { kept.SetPlaced(placed) }})
	}
	kept.SetPlaced(nil)
}
