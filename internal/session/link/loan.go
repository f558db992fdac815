package link

import (
	"cmp"

	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/reach"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
)

// lentWork is what a transaction on a lent backend still needs.
type lentWork struct {
	Unvetted bool // a statement has run, and its proof is yet to be confirmed

	Admitted, Ran []plain.Default // the resets of the last statement, before and after it has run, until they are completed

	Portal    string            // of the last Bind
	Executing *classify.Summary // its statement, if the Execute that is being forwarded is known to be of that
	Strays    bool              // a reset has been bound, and not executed at once
}

// Lasts is what a commit makes final.
const Lasts = reach.Stores | reach.Lasting | plain.Notifies

// MayRunCode reports whether a text of some kinds may run code that the database defines.
func MayRunCode(text *classify.Summary, kinds plain.Kinds) bool {
	return text.Runs || text.Analysed || text.Has(classify.Copy, classify.Execute) || kinds.Has(plain.RunsCode|plain.Writes|plain.Definitions|plain.Temporary)
}

// CommitsAtSync reports whether a text can be sent so that only a Sync commits it.
func CommitsAtSync(text *classify.Summary) bool {
	return text.Count == 1 && text.Plannable || text.Only() == classify.Execute
}

// CommitsUnasked reports whether a text may write and commit, and leave no place for that.
func (l *Link) CommitsUnasked(text *classify.Summary, v *plain.Verdict) bool {
	staysOpen := (text.Opens || l.InBlock()) && !text.Has(classify.Commit)
	return v.Kinds.Has(plain.ProjectsLate) || v.Kinds.Has(Lasts) && !staysOpen && (!CommitsAtSync(text) || l.Work.Mixed)
}

// NoteLentBind follows the admission of a Bind.
func (l *Link) NoteLentBind(portal []byte) {
	if l.holder.Env.Lent {
		l.Work.Lent.Portal = string(portal)
	}
}

// AdmitLent takes the resets of a statement that is admitted.
func (l *Link) AdmitLent(v *plain.Verdict) {
	if w := &l.Work.Lent; l.holder.Env.Lent {
		w.Strays, w.Admitted = w.Strays || len(w.Admitted) > 0, v.Defaults
	}
}

// NoteLentRun takes a text that is about to run, and its resets. It is nil for a FunctionCall, or an unknown portal.
func (l *Link) NoteLentRun(text *classify.Summary) {
	if w, reached := &l.Work.Lent, &l.Work.Reach; l.holder.Env.Lent {
		text, w.Executing = cmp.Or(text, w.Executing), nil
		resumes := text != nil && (reached.Runs || MayRunCode(text, reached.Kinds)) && !EndsTransaction(text) && !text.Early // as FETCH does
		w.Unvetted = w.Unvetted || text == nil || MayRunCode(text, 0) || resumes
		w.Ran, w.Admitted = w.Admitted, nil
	}
}

// RestoreLent completes the resets of the statement that has just run. within says that its pipeline goes on.
func (l *Link) RestoreLent(within bool) error {
	resets := l.Work.Lent.Ran
	if l.Work.Lent.Ran = nil; len(resets) == 0 || !within && (l.Txn.Failed() || l.Txn.Idle() && l.Work.Failed) {
		return nil
	}
	restore := func() {
		for _, sql := range l.holder.Env.Loan.RestoringSQL(resets) {
			l.Run(sql)
		}
	}
	if within {
		restore()
		return nil
	}
	_, err := l.Ask(relay.Query{Queue: restore})
	return err
}
