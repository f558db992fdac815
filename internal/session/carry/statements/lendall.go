package statements

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/owner"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/session/reach"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
	"github.com/pgcarpool/pgcarpool/internal/session/sqlerr"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// A statement that can see the client's prepared statements must find them all, though some may no longer parse.

// SeesAll reports whether a statement may use prepared statements that its text does not name.
func (c *Carrier) SeesAll(v *plain.Verdict) bool {
	return v.Kinds.Has(plain.ReadsStatements) || v.Level == plain.Owner && !v.Unread && (owner.Policy{Shares: c.holder.Lease().Shares}.Makes(v) || c.mayExecuteUnseen(v))
}

// staysUnread is SeesAll for a statement that is about to run, though the look-up of its definitions has failed.
func (c *Carrier) staysUnread(v *plain.Verdict) bool { return v.Unread && c.mayExecuteUnseen(v) }

// mayExecuteUnseen is for unproved code that shares backends. Its client would be lent all again in each transaction, so not a driver's whole cache.
func (c *Carrier) mayExecuteUnseen(v *plain.Verdict) bool {
	const few = 16
	for _, st := range c.client.Named {
		if st.Source != nil || len(c.client.Named) <= few && !reach.IsClosed(v) {
			return true
		}
	}
	return false
}

// NeedsAll is SeesAll for a text and the statements that it executes.
func (c *Carrier) NeedsAll(text *classify.Summary, v *plain.Verdict) bool {
	for st := range c.executed(text) {
		if c.SeesAll(c.verdict(st)) {
			return true
		}
	}
	return c.SeesAll(v)
}

// executed returns the client's statements that a text executes.
func (c *Carrier) executed(text *classify.Summary) iter.Seq[*prepared.Statement] {
	return func(yield func(*prepared.Statement) bool) {
		for i := range text.Commands {
			if command := &text.Commands[i]; command.Verb == classify.Execute {
				if st := c.client.Named[command.Name]; st != nil && !yield(st) {
					return
				}
			}
		}
	}
}

// lendListed lends all for a text. If that reads pg_prepared_statements, it must not miss a statement that no longer parses.
func (c *Carrier) lendListed(text Text) error {
	lists, onlyNames := false, true
	note := func(st *prepared.Statement, v *plain.Verdict) {
		if v.Kinds.Has(plain.ReadsStatements) {
			lists, onlyNames = true, onlyNames && v.Level != plain.Owner && classify.ListsOnlyNames(st.SQL, c.dialect())
		}
	}
	note(text.Statement, text.Verdict)
	for st := range c.executed(text.Summary) {
		note(st, c.verdict(st))
	}
	if err := c.lendAll(lists && !onlyNames, text.Verdict.Level == plain.Owner); err != nil || !lists {
		return err
	} else if onlyNames {
		return c.lendAllNames()
	}
	for name, st := range c.client.Named {
		if c.client.Copy(st) == prepared.Absent {
			quoted := sqltext.QuoteIdent(strings.ToValidUTF8(name.String(), "?"))
			e := wire.Errorf("0A000", "pgcarpool cannot list the prepared statement %s, which it cannot parse again", quoted)
			e.Hint = "Deallocate it, or select only name from pg_prepared_statements."
			return c.refuse(e)
		}
	}
	return nil
}

// GiveAll comes ahead of the Parse of a statement that SeesAll. Behind that, the locks would stay.
func (c *Carrier) GiveAll() error { return c.lendAll(false, false) }

// lendAll gives the backend all of the client's statements that still parse. If they are to be shown, it waits for their tables and rewrites none.
// If code may run them, it leaves out any whose meaning may have changed.
func (c *Carrier) lendAll(shown, mayRun bool) error {
	l := c.Line
	if l.Txn.InPipeline() || l.Txn.Skipping() { // after an error, a Sync of the node's own would make the server run what it must skip
		if err := l.CatchUp(); err != nil {
			return err
		}
	}
	lend := func(name classify.Name, st *prepared.Statement) error { return c.lendOne(name, st, shown, mayRun) }
	if mayRun && len(c.client.Named) > 0 {
		if err := c.lendUnused(lend); err != nil {
			return err
		}
	}
	for name, st := range c.client.Named {
		if err := lend(name, st); err != nil {
			return err
		}
	}
	return nil
}

func (c *Carrier) lendOne(name classify.Name, st *prepared.Statement, shown, mayRun bool) error {
	if mayRun {
		if why, err := c.changedMeaning(name.Bytes(), st, nil); err != nil {
			return err
		} else if why != "" {
			c.closeCopy(name, st)
			return nil
		}
	}
	if !c.isLent(name, st) {
		if err := c.tryToLend(name, st, shown); err != nil {
			return err
		}
		if c.client.Copy(st) == prepared.Absent {
			c.Line.Drop(relay.OwnName) // or its failed PREPARE would be listed
		}
		if c.Line.Signals.Cancelled() {
			return c.refuse(sqlerr.Cancelled())
		}
	}
	st.Stays = st.Stays || mayRun && c.holder.Lease().Owns
	return nil
}

// isLent reports whether the backend has a statement in the form that the transaction needs.
func (c *Carrier) isLent(name classify.Name, st *prepared.Statement) bool {
	has := c.client.Copy(st)
	return has == prepared.Runnable && !c.Reach.Kinds.Has(plain.ReadsStatements) ||
		has >= prepared.Unchecked && (st.Source == nil || st.Frozen() || st.Stays || slices.Contains(c.Work.lent, name))
}

// tryToLend leaves out a statement whose tables are gone, or locked unless it is to be shown.
func (c *Carrier) tryToLend(name classify.Name, st *prepared.Statement, shown bool) (err error) {
	lend := func() error {
		if !shown {
			c.Line.Run(impatientSQL)
		}
		return c.lendAsMade(name, st, shown)
	}
	switch c.Withdraw(); {
	case c.MayRunApart():
		_, err = c.apart(lend)
	case c.inOpenBlock(), c.Flight.Block.Opens():
		_, err = c.underSavepoint(lend)
	default:
		err = c.lendAfterTrial(name, st, shown)
	}
	return err
}

// trialSQL takes a statement's name, types and text, prepares it, and gives a row if that parses. The closing error takes back
// its setting and its locks.
const trialSQL = `BEGIN PERFORM pg_catalog.set_config('lock_timeout', '1ms', true);
EXECUTE pg_catalog.concat('PREPARE ', %s, (SELECT pg_catalog.concat('(', pg_catalog.string_agg(t::pg_catalog.regtype::pg_catalog.text, ','), ')')
FROM pg_catalog.unnest(%s) t HAVING pg_catalog.bool_or(true)), ' AS ', %s); RAISE INFO 'parsed';
RAISE triggered_action_exception; EXCEPTION WHEN OTHERS THEN NULL; END`

// lendAfterTrial is for a pipeline's transaction, in which only a block can catch an error.
func (c *Carrier) lendAfterTrial(name classify.Name, st *prepared.Statement, shown bool) error {
	summary := c.summary(st)
	if c.Flight.InBlock(c.Line.Txn) || st.Desc == nil || !summary.Plannable || summary.Count != 1 || c.client.IsDated(st) || !c.client.Env.ASCIISafe {
		return c.lendAsMade(name, st, shown)
	}
	if allowed, err := c.ask("SELECT WHERE "+backend.MayRunBlocksSQL, false); err != nil {
		return err
	} else if len(allowed) == 0 {
		return c.lendAsMade(name, st, shown)
	}
	c.Line.Drop(name.Bytes())
	c.client.SetCopy(st, prepared.Absent)
	c.noteLent(name)
	trial := fmt.Sprintf(trialSQL, sqltext.QuoteLiteral(sqltext.QuoteIdent(name.String())), carry.OIDArray(st.Desc.Params), sqltext.QuoteLiteral(string(st.SQL)))
	if parsed, err := c.ask("DO "+sqltext.QuoteLiteral(trial), false); len(parsed) == 0 {
		return err
	}
	if c.Reach.Kinds.Has(plain.ReadsStatements) { // which must show how it was made, though the locks then stay
		return c.lendAsMade(name, st, shown)
	}
	c.client.SetCopy(st, prepared.Runnable)
	return nil
}

// lendAsMade lends a statement so that pg_prepared_statements shows how it was made.
func (c *Carrier) lendAsMade(name classify.Name, st *prepared.Statement, shown bool) error {
	rewritten := c.Rewrites(st)
	if rewritten && !shown || !rewritten && st.Source == nil {
		return c.place(name.Bytes(), st)
	}
	defer c.asBefore(st)()
	if st.Source == nil { // its next use parses it again
		c.parseAgain(name.Bytes(), st, st.SQL, prepared.Unchecked, nil)
		return nil
	}
	c.Line.Drop(name.Bytes())
	c.Line.RunAs(string(prepared.Indent(st.Source, st.SourceOffset)), relay.Op{Hidden: true, Copies: st})
	c.client.SetCopy(st, prepared.Unchecked)
	c.noteLent(name)
	return nil
}
