package statements

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/carry/sequences"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/session/reach"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
)

// PREPARE, EXECUTE and DEALLOCATE share their names with the protocol's statements. They reach the server
// unchanged, after any statement that they name has been lent to the backend.

const makesTables = plain.Temporary | plain.Definitions

// Text is a statement that is about to run, and may use others.
type Text struct {
	sequences.Text

	// Early says that it must come ahead of the snapshot, which a Parse takes. So nothing is lent just in case.
	Early bool
}

// Admit accounts for a statement that a text executes.
type Admit func(st, text *prepared.Statement) error

// GiveFor lends the statements that a text names, or all if it may use others.
func (c *Carrier) GiveFor(text Text, admit Admit) error {
	l, summary, v := c.Line, text.Summary, text.Verdict
	c.Request.inText, c.Request.renewals = nil, nil
	if v.Level == plain.Owner || l.Txn.Failed() { // whose stand-ins would succeed
		c.closeStandIns()
	}
	if len(summary.Commands) == 0 && !c.SeesAll(v) && !c.staysUnread(v) || c.Refuses() {
		return nil
	}
	unrecovered := l.Txn.Failed() && summary.Recovers() // its first statement was not sent alone, by another verdict
	all := !unrecovered && (c.NeedsAll(summary, v) || c.staysUnread(v)) && (!text.Early || v.Kinds.Has(plain.ReadsStatements)) && !c.isOwnBackend()
	if all && c.NeedsSchema(v) {
		if err := c.giveSchema(); err != nil {
			return err
		}
	}
	if all {
		if err := c.lendListed(text); err != nil {
			return err
		}
	}
	if summary.Has(classify.Prepare) && !text.Early && !unrecovered {
		if err := c.readTemporaries(); err != nil {
			return err
		}
	}
	if summary.Runs && summary.Has(classify.DeallocateAll) { // if the commit fails, only the backend's list will show it
		if err := c.lendAllNames(); err != nil {
			return err
		}
	}
	return c.lendNamed(text, all, admit)
}

func (c *Carrier) isOwnBackend() bool { return c.holder.Lease().Holds&carry.OwnBackend != 0 }

// lendNamed lends what the text's own commands name. all says that lendAll has come before.
func (c *Carrier) lendNamed(text Text, all bool, admit Admit) error {
	var met map[classify.Name]bool // all lending precedes the text, so a name's first command decides
	early := false                 // a statement is parsed ahead of others that precede its EXECUTE
	for i := range text.Summary.Commands {
		command := &text.Summary.Commands[i]
		verb := command.Verb
		if verb != classify.Prepare && verb != classify.Execute && verb != classify.Deallocate {
			continue
		}
		st := c.client.Named[command.Name]
		if st == nil || met[command.Name] {
			continue
		}
		if put(&met, command.Name, true); verb != classify.Execute {
			c.LendName(command.Name.Bytes(), st)
			continue
		}
		ahead, err := c.lendExecuted(text, command, st, all, admit)
		if err != nil {
			return err
		}
		early = early || ahead
	}
	if early && reach.KindsOf(text.Verdict).Has(makesTables) {
		c.Line.Run("DISCARD PLANS") // so that EXECUTE finds the tables that the text has made by then
	}
	return nil
}

// lendExecuted lends the statement of an EXECUTE, and reports whether that is parsed ahead of statements that precede it.
func (c *Carrier) lendExecuted(text Text, execute *classify.Command, st *prepared.Statement, all bool, admit Admit) (ahead bool, err error) {
	name := execute.Name.Bytes()
	c.redate(st, c.askIfFree)
	if err := admit(st, text.Statement); err != nil {
		return false, err
	}
	if !all && !text.Early && !c.isOwnBackend() && c.staysUnread(c.verdict(st)) {
		if err := c.lendAll(false, true); err != nil {
			return false, err
		}
	}
	if err := c.guardExecute(text, execute, st); err != nil {
		return false, err
	}
	st.Bound = true
	ahead = execute.Index > 0 && !c.Has(name, st, prepared.Ready)
	if ahead && !all && c.preparesInText(text, st) {
		if done, err := c.prepareInText(text, execute, st); done || err != nil {
			return false, err
		}
	}
	if !c.Rewrites(st) {
		return ahead, c.Give(name, st)
	}
	renew := func(index int, sql string) { put(&c.Request.renewals, index, sql) }
	return ahead, c.Sequences.Executing(text.Text, execute.Name, renew, func() error { return c.Give(name, st) })
}

// preparesInText reports whether a statement's PREPARE should go into a Query, just ahead of its EXECUTE. What precedes
// that may make its tables, or have to come before the transaction's snapshot, which a Parse takes.
func (c *Carrier) preparesInText(text Text, st *prepared.Statement) bool {
	matters := reach.KindsOf(text.Verdict).Has(makesTables) || len(text.Verdict.Schemas) > 0 || c.Line.Txn.Open() && !text.Summary.Plannable
	misread := c.client.IsDated(st) && !c.client.lexesAlike(st)
	return matters && (st.Source != nil || st.Summary.Plannable && st.Desc != nil) && !misread && !c.Rewrites(st) &&
		!text.Summary.Has(classify.DeallocateAll, classify.DiscardAll)
}

// prepareInText adds the PREPARE of such a statement ahead of an EXECUTE, unless it parses ahead of the whole text.
func (c *Carrier) prepareInText(text Text, execute *classify.Command, st *prepared.Statement) (done bool, err error) {
	name := execute.Name.Bytes()
	if ahead, err := c.parsesAhead(text, name, st); ahead || err != nil {
		return false, err
	}
	source, err := c.sourceOf(execute.Name, st)
	if source == "" {
		return false, err
	}
	c.Line.Drop(name)
	c.client.SetCopy(st, prepared.Absent)
	c.noteLent(execute.Name)
	put(&c.Request.inText, execute.Index, source)
	return true, nil
}

// typeNamesSQL takes an array of types. It has no row for one that is gone.
const typeNamesSQL = `SELECT identity FROM pg_catalog.unnest(%s) WITH ORDINALITY types (oid, place),
pg_catalog.pg_identify_object('pg_catalog.pg_type'::pg_catalog.regclass, oid, 0) WHERE identity IS NOT NULL ORDER BY place`

// sourceOf returns a PREPARE of a statement, or "" if the types of its parameters have no names.
func (c *Carrier) sourceOf(name classify.Name, st *prepared.Statement) (string, error) {
	if st.Source != nil {
		return string(st.Source), nil
	}
	types := ""
	if params := st.Params(); len(params) > 0 {
		rows, err := c.ask(fmt.Sprintf(typeNamesSQL, carry.OIDArray(params)), c.Line.Txn.Idle())
		if len(rows) != len(params) {
			return "", err
		}
		types = " (" + strings.Join(slices.Concat(rows...), ", ") + ")"
	}
	return "PREPARE " + sqltext.QuoteIdent(name.String()) + types + " AS " + string(st.SQL), nil
}

// parsesAhead tries a statement ahead of the text that executes it, where a failure does no harm. Only a copy that is there
// before the text's DDL can show that this changes its result.
func (c *Carrier) parsesAhead(text Text, name []byte, st *prepared.Statement) (ok bool, err error) {
	try := func() error {
		err := c.place(name, st)
		c.Line.Describe(wire.KindStatement, name, relay.Op{Hidden: true, Learns: true, Copies: st})
		return err
	}
	var got outcome
	rereads := c.client.IsDated(st) || st.Summary.Strings && Adjusts(text.Verdict) // which the server does only if it has lost its tables
	switch {
	case !rereads && (st.Desc == nil || len(st.Desc.Fields) == 0 && st.Source != nil):
		return false, nil
	case c.MayRunApart():
		got, err = c.apart(try)
	case c.inOpenBlock() && !text.Summary.Early:
		got, err = c.underSavepoint(try)
	default:
		return rereads || st.Source == nil, nil
	}
	movesPath := len(text.Verdict.Schemas) > 0 // so another result may be that of another table
	return got.refusal == nil && (!movesPath || st.Desc == nil || prepared.SameResult(st.Desc.Fields, c.Line.Answer.Fields)), c.passOnStop(got, err)
}

// Uses reports whether a text needs something given for it, which takes the snapshot and cannot be done in a failed block.
func (c *Carrier) Uses(text *prepared.Statement, v *plain.Verdict) bool {
	return text.Summary.Has(classify.Execute) || c.Rewrites(text) || c.SeesAll(v) || c.Sharer.MeetsOthersPlans(v)
}

// RunLead is for a text that may be its transaction's first. What is given for it would take the snapshot ahead of a Query's
// LOCK or SET TRANSACTION, so those are run beforehand too. It reports whether the text is still Early.
func (c *Carrier) RunLead(text *prepared.Statement, v *plain.Verdict) (early bool) {
	summary := text.Summary
	if !c.Line.Txn.Open() || !summary.Early || summary.Plannable || c.Reach.Runs && !c.holder.Lease().Ended {
		return false
	}
	if !text.IsQuery || c.Flight.Block.Closes() || summary.Count == 1 && !summary.Runs || !c.Uses(text, v) {
		return true
	}
	lead := classify.Lead(text.SQL, c.dialect())
	for _, sql := range lead {
		c.Line.Run(sql)
	}
	return len(lead) == 0
}

// ReadsSequences reports whether a text, or a statement that it executes, has calls to rewrite.
func (c *Carrier) ReadsSequences(text *prepared.Statement) (reads bool, err error) {
	for _, command := range text.Summary.Commands {
		if st := c.client.Named[command.Name]; command.Verb == classify.Execute && st != nil && c.Rewrites(st) {
			if reads = true; st.Native && err == nil {
				err = c.takeOver(command.Name.Bytes(), st)
			}
		}
	}
	return reads || c.Rewrites(text), err
}

// takeOver learns the types of a statement that PREPARE has made in this transaction, so that it can be parsed again.
func (c *Carrier) takeOver(name []byte, st *prepared.Statement) error {
	c.learn(name, st)
	err := c.Line.CatchUp()
	if st.Desc != nil {
		st.Native, st.Declared = false, st.Desc.Params
	}
	return err
}

// closeStandIns keeps unproved code from executing one in place of its statement.
func (c *Carrier) closeStandIns() {
	for name, st := range c.client.Named {
		if c.client.Copy(st) == prepared.StandIn {
			c.closeCopy(name, st)
		}
	}
}

func (c *Carrier) closeCopy(name classify.Name, st *prepared.Statement) {
	all, had := c.client, c.client.Copy(st)
	all.SetCopy(st, prepared.Absent)
	c.Line.Close(wire.KindStatement, name.Bytes(), relay.Op{Hidden: true, Undone: func() { all.SetCopy(st, had) }})
}

// LendName makes sure that the backend has a statement's name, where only the name matters. An empty text parses in any
// transaction and takes no snapshot. It has another number of parameters, so that a function which executes it fails.
func (c *Carrier) LendName(name []byte, st *prepared.Statement) {
	if c.client.Copy(st) == prepared.Absent {
		const internalOID = 2281 // no value has that type
		st.Kept = 0
		c.Line.Drop(name)
		c.Line.Parse(name, nil, slices.Repeat([]uint32{internalOID}, 1+len(st.Params())%2), relay.Op{Hidden: true, Copies: st})
		c.setCopy(name, st, prepared.StandIn)
	}
}

func (c *Carrier) lendAllNames() error {
	for name, st := range c.client.Named {
		if c.LendName(name.Bytes(), st); len(c.Line.Send) > relay.MaxAhead {
			if err := c.Line.CatchUp(); err != nil {
				return err
			}
		}
	}
	return nil
}
