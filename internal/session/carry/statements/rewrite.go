package statements

import (
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/carry/sequences"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
)

// AcceptDDL makes a backend hear of other sessions' DDL, as taking any object's lock does. CREATE SCHEMA takes none, so
// after a wait for an advisory lock it misses a rival's schema. Only a connection's first DDL is spared that.
const AcceptDDL = "SELECT FROM pg_catalog.pg_get_object_address('schema', '{pg_catalog}', '{}')"

// keepBlock takes no snapshot. Beside it, a statement is in the implicit block of its Query, where a procedure cannot commit.
const keepBlock = "SHOW transaction_read_only"

// Rewrite returns the text to send for a classified statement. It is the client's own, and the second result
// nil, unless it reads a sequence's last value, or has a RESET of application_name, a PREPARE that may
// follow a change of settings, a CREATE SCHEMA that may follow a wait, or an EXECUTE that needs its PREPARE.
func (c *Carrier) Rewrite(st *prepared.Statement) ([]byte, *carry.Edited) {
	summary, r, env := st.Summary, c.Request, c.client.Env
	var inText, renewals map[int]string
	if st.IsQuery {
		inText, renewals = r.inText, r.renewals
	}
	refreshes := r.parsing == parsingStale && summary.Strings && summary.Has(classify.Prepare)
	alone := st.IsQuery && r.Halved && summary.Count == 1
	if !alone && !refreshes && len(summary.SequenceCalls)+len(inText)+len(renewals) == 0 && !summary.Has(classify.ResetName, classify.ResetAll, classify.CreateSchema) {
		return st.SQL, nil
	}
	e := carry.Edit(st.SQL, env.Param("client_encoding") == "UTF8")
	calls := c.Sequences.Edit(sequences.Text{Statement: st, Verdict: c.verdict(st)}, e)
	if alone {
		e.AddStatement(0, 0, keepBlock)
	}
	addBefore := func(command *classify.Command, sql string) {
		calls.Until(command.Head, inText)
		e.AddStatement(command.Head, command.Index, sql)
	}
	for i := range summary.Commands {
		switch command := &summary.Commands[i]; {
		case st.IsQuery && env.NamingSQL(command) != "":
			calls.Until(command.End, inText)
			e.CopyTo(command.End)
			e.Add(";" + env.NamingSQL(command))
		case refreshes && command.Verb == classify.Prepare && command.Index > 0:
			addBefore(command, parsingSQL())
		case command.Verb == classify.CreateSchema && command.Index > 0:
			addBefore(command, AcceptDDL)
		case command.Verb == classify.Execute && inText[command.Index] != "":
			addBefore(command, inText[command.Index]+"\n")
			executed := c.client.Named[command.Name]
			e.Trace(string(executed.SQL)+"\n;", executed.Offset)
		case command.Verb == classify.Execute && renewals[command.Index] != "":
			addBefore(command, renewals[command.Index])
		}
	}
	calls.Until(len(st.SQL), inText)
	return e.Finish()
}
