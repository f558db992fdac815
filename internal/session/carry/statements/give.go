package statements

import (
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
	"github.com/pgcarpool/pgcarpool/internal/session/request"
	"github.com/pgcarpool/pgcarpool/internal/session/residue"
	"github.com/pgcarpool/pgcarpool/internal/session/sqlerr"
)

// copyOf returns what the backend has of a statement.
func (c *Carrier) copyOf(name []byte, st *prepared.Statement) prepared.Copy {
	switch {
	case len(name) > 0:
		return c.client.Copy(st)
	case c.Line.Unnamed == st:
		return prepared.Ready
	}
	return prepared.Absent
}

func (c *Carrier) setCopy(name []byte, st *prepared.Statement, has prepared.Copy) {
	switch {
	case len(name) > 0:
		c.client.SetCopy(st, has)
	case has >= prepared.Unchecked:
		c.Line.Unnamed = st
	default:
		c.Line.Unnamed = nil
	}
}

// outdateCopy has a statement's next use parse it again.
func (c *Carrier) outdateCopy(name []byte, st *prepared.Statement) {
	c.setCopy(name, st, min(c.copyOf(name, st), prepared.StandIn))
}

// Has reports whether the backend has at least such a copy of a statement, and one that needs no rewriting.
func (c *Carrier) Has(name []byte, st *prepared.Statement, least prepared.Copy) bool {
	rewritten := c.Rewrites(st)
	return st.Native || c.copyOf(name, st) >= least && !rewritten
}

// Give makes sure that the backend has a statement that is about to run. It may be nil.
func (c *Carrier) Give(name []byte, st *prepared.Statement) error {
	l := c.Line
	switch {
	case st == nil && len(name) == 0: // so that the server says that there is none
		l.Drop(name)
		return nil
	case st == nil, c.Has(name, st, prepared.Ready):
		return nil
	case c.Refuses() && !st.Summary.Recovers():
		// The server would parse nothing now. It refuses to bind an empty statement as it would the real one.
		if c.parseAgain(name, st, nil, prepared.StandIn, nil); st.Desc == nil && st.Summary.Params { // but it would miscount the parameters
			l.Fail(sqlerr.Aborted())
		}
		return nil
	}
	// The settings that a dated one needs must not begin the client's transaction.
	if !c.Has(name, st, prepared.Unchecked) && c.client.IsDated(st) && c.MayRunApart() {
		if err := c.passOnStop(c.apart(func() error { return c.place(name, st) })); err != nil {
			return err
		}
	}
	if !c.Has(name, st, prepared.Unchecked) {
		if err := c.place(name, st); err != nil {
			return err
		}
	}
	if c.copyOf(name, st) == prepared.Unchecked {
		c.setCopy(name, st, prepared.Ready)
	}
	return c.checkResult(name, st)
}

// place parses a statement on the backend, with the meaning that its literals had at its own Parse.
func (c *Carrier) place(name []byte, st *prepared.Statement) error {
	l, as := c.Line, prepared.Unchecked
	sql, edits := c.Rewrite(st)
	if edits != nil {
		as = prepared.StandIn
	}
	if len(l.Send)+len(sql) > relay.MaxAhead && l.AwaitsRows() || len(l.Send) > relay.MaxAhead && st.Offset > 0 { // indents must not pile up
		if err := relay.IgnoreSkip(l.CatchUp()); err != nil {
			return err
		}
	}
	defer c.asBefore(st)()
	c.parseAgain(name, st, sql, as, edits)
	return nil
}

// parseAgain gives the backend a text under a statement's name.
func (c *Carrier) parseAgain(name []byte, st *prepared.Statement, sql []byte, as prepared.Copy, edits *carry.Edited) {
	if len(name) > 0 {
		c.Line.Drop(name)
	}
	shift := st.Offset
	st.Kept, st.Stays = 0, false
	if as != prepared.StandIn {
		sql, shift = prepared.Indent(sql, shift), 0
	}
	c.Line.Parse(name, sql, st.Params(), relay.Op{Hidden: true, Copies: st, Edited: edits, Shift: int32(shift)})
	c.setCopy(name, st, as)
}

// checkResult fails as the server would if DDL has changed the result of a statement just parsed again.
// That must be known before the statement runs, so it costs a round trip.
func (c *Carrier) checkResult(name []byte, st *prepared.Statement) error {
	l := c.Line
	if st.Desc == nil {
		c.learn(name, st)
		return nil
	} else if len(st.Desc.Fields) == 0 || !st.Summary.Analysed {
		return nil
	}
	l.Describe(wire.KindStatement, name, relay.Op{Hidden: true, Learns: true, Copies: st})
	if err := l.CatchUp(); err != nil || prepared.SameResult(st.Desc.Fields, l.Answer.Fields) {
		return err
	}
	if now := l.Answer.Fields; c.runAsDescribed(name, st, now) || c.keepColumns(name, st, now) {
		return nil
	}
	c.setCopy(name, st, prepared.StandIn)
	if l.Signals.Cancelled() && !l.Signals.Killed.Load() { // which may have ended the look-up
		return c.refuse(sqlerr.Cancelled())
	}
	if b := c.Request.binding; b != nil { // the server reads the values first, and may refuse one
		l.Drop(relay.OwnName)
		l.Parse(relay.OwnName, nil, st.Params(), relay.Hidden())
		l.Send = (&wire.Bind{Portal: b.Portal, Statement: relay.OwnName, ParamFormats: b.ParamFormats, Params: b.Params}).Append(l.Send)
		l.Push(relay.Op{Kind: wire.MsgBind, Hidden: true})
	}
	if c.client.SpoilsRetries && c.followsParse(st) { // directly the migration would have waited
		return c.refuse(errMigrated("the result"))
	}
	return c.refuse(sqlerr.ResultChanged())
}

// maxKept is the longest text that a backend keeps.
const maxKept = 32 << 10

// mayKeep reports whether a Bind may go to a copy that the backend keeps under a name of the node's. See residue.Copy.
func (c *Carrier) mayKeep(b *wire.Bind, st *prepared.Statement) bool {
	if st == nil {
		return false
	}
	verb := st.Summary.Only()
	controls := (verb == classify.Begin || verb == classify.Commit || verb == classify.Rollback) && len(st.Declared) == 0
	if controls && st.Desc == nil {
		st.Desc = request.NoResult
	}
	return st.Desc != nil && (st.Summary.Plannable || controls) && len(st.SQL) <= maxKept && c.client.Config.BackendStatements > 0 &&
		c.Residue.Shared() && !c.Line.Txn.Failed() && len(b.Params) == len(st.Desc.Params) && // or the server's error would have the name
		!st.Native && !c.client.IsDated(st) && !c.Rewrites(st) && c.copyOf(b.Statement, st) == prepared.Absent
}

// giveForBind is Give, but returns the name to bind.
func (c *Carrier) giveForBind(b *wire.Bind, name []byte, st *prepared.Statement) ([]byte, error) {
	l := c.Line
	if st != nil && len(b.Params) > 0 && len(b.Params) == len(st.Params()) {
		c.Request.binding = b
		defer func() { c.Request.binding = nil }()
	}
	if given, err := c.giveRetyped(b, name, st); given || err != nil {
		return name, err
	}
	if !c.mayKeep(b, st) {
		return name, c.Give(name, st)
	}
	if k := c.Sharer.Find(st); k != nil {
		return k.Name, nil
	}
	if err := l.MakeRoom(len(st.SQL)); err != nil {
		return nil, err
	}
	k := c.placeCopy(st)
	if len(st.Desc.Fields) == 0 {
		return k.Name, nil
	}
	// DDL may have changed the result since the client's Parse, which must be known before the statement runs.
	l.Describe(wire.KindStatement, k.Name, relay.Op{Hidden: true, Learns: true, Undone: func() { k.Serial = 0 }})
	if err := l.CatchUp(); err != nil || prepared.SameResult(st.Desc.Fields, l.Answer.Fields) {
		return k.Name, err
	}
	c.Sharer.Discard(k)
	return name, c.Give(name, st)
}

func (c *Carrier) placeCopy(st *prepared.Statement) *residue.Copy {
	l := c.Line
	k := c.Sharer.Place(st, c.client.Config.BackendStatements, sqltext.ReadStarQuery(st.SQL, c.dialect()) != nil)
	l.Drop(k.Name)
	l.Send, l.ParsedOwn = wire.AppendParse(l.Send, k.Name, st.SQL, st.Desc.Params), true
	l.Push(relay.Op{Kind: wire.MsgParse, Hidden: true, Copies: st, Shift: int32(st.Offset), Undone: func() { k.Serial = 0 }})
	return k
}
