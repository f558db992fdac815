package link

import (
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/reach"
)

// lentWork is what a statement on a lent backend still needs.
type lentWork struct {
	Unvetted bool // it has run, and its proof is yet to be confirmed
	Bare     bool // no function, operator or cast can give it another meaning
	Nameless bool // and it names no table, so there is nothing to confirm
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

// NoteLentRun takes a text that is about to run. It is nil for an unknown portal.
func (l *Link) NoteLentRun(text *classify.Summary) {
	l.Work.Lent.Unvetted = l.holder.Env.Lent && (text == nil || MayRunCode(text, 0))
}
