package residue

import "github.com/pgcarpool/pgcarpool/internal/pg/wire"

// Refusal returns the error for a statement that has met an Objection, or nil for None.
func (why Reason) Refusal() *wire.Error {
	const compiled = " that this backend has compiled for another client"
	var text, hint string
	code := "0A000"
	switch why {
	case None:
		return nil
	case CompileSettings:
		text = "pgcarpool cannot apply a new plpgsql setting to a function" + compiled
		hint = "Make the setting in the transaction's first statement, or as a default of the role or the database."
	case HiddenType:
		text = "pgcarpool cannot give a temporary object's type to a function" + compiled
		hint = "Create it in the transaction's first statement, or give it another name."
	case OldProjection:
		code, text = "40001", "pgcarpool cannot tell that the projections which this backend has read for another client are up to date"
		hint = "Run the transaction again. A statement that projects and commits, or whose deferred trigger projects, should be its first."
	case Right:
		code, text = "42501", "permission denied for a domain's function or the schema of a variable's type, in code"+compiled
		hint = "Grant the role that right. If the statement does not need it, take the role in the transaction's first statement."
	default:
		text = "pgcarpool cannot apply a new role or setting to a check, an index or a function" + compiled
		hint = "Make the change in the transaction's first statement."
	}
	e := wire.Errorf(code, "%s", text)
	e.Hint = hint
	return e
}
