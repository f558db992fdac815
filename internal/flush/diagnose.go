package flush

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"pgcarpool/internal/batch"
	"pgcarpool/internal/plan"
	"pgcarpool/internal/wire"
)

// errRecheck means that the table may have changed. The next flush finds out.
var errRecheck = errors.New("the table's check failed")

// ErrRestless is errRecheck for a stamp that has not lasted for a single flush.
var ErrRestless = errors.New("the table's check failed as soon as it was stamped")

// The SQLSTATEs that get their own treatment.
const (
	codeCardinality = "21000"
	codeForeignKey  = "23503"
	codeUnique      = "23505"
	codeCheck       = "23514"
	codeExclusion   = "23P01"
	codeDeadlock    = "40P01"
	codeOutOfMemory = "53200"
)

// The classes of SQLSTATE that do.
const (
	classUnsupported      = "0A"
	classData             = "22"
	classIntegrity        = "23"
	classTransactionState = "25"
	classRollback         = "40"
	classSyntaxOrAccess   = "42"
	classResources        = "53"
	classObjectState      = "55"
	classSystem           = "58"
	classInternal         = "XX"
)

// abortsCommit reports whether an error at Sync comes from a deferred check,
// which precedes the commit. Any other may have followed it.
func abortsCommit(e *wire.Error) bool {
	return e.Code == wire.CodeLockTimeout || inClass(e, classData, classIntegrity, classRollback, classSyntaxOrAccess) || inForeignKeyCheck(e)
}

// BlamesStatement reports whether err is of a kind that a statement's text, and not its rows, can cause.
func BlamesStatement(err error) bool {
	e, ok := errors.AsType[*wire.Error](err)
	return ok && inClass(e, classUnsupported, classSyntaxOrAccess, classObjectState)
}

func inClass(e *wire.Error, classes ...string) bool { return slices.Contains(classes, e.Class()) }

// inForeignKeyCheck looks for the check's query, which the context quotes in any language.
func inForeignKeyCheck(e *wire.Error) bool { return strings.Contains(e.Where, "FOR KEY SHARE") }

// findSeed returns the ordinal, up to $1, that last seeded random().
var findSeed = Statement{
	SQL: `WITH next AS MATERIALIZED (SELECT pg_catalog.random() AS r)
SELECT o FROM pg_catalog.generate_series(1, $1) AS o
WHERE CASE WHEN (SELECT r FROM next) IS NULL THEN false WHEN ` + plan.Seed("o") + ` IS NULL THEN false
      ELSE pg_catalog.random() = (SELECT r FROM next) END LIMIT 1`,
	Params: []uint32{pgtype.Int4OID},
}

// reached returns the index of the row that the server was working on when it
// failed, or NoSuspect.
func (b *Backend) reached(at position) int {
	if at.stage != atRows {
		return batch.NoSuspect
	}
	ordinal, _ := b.value(&findSeed, binary.BigEndian.AppendUint32(nil, uint32(at.end))) // it is only a hint
	if len(ordinal) != 4 || int(binary.BigEndian.Uint32(ordinal)) <= at.first {
		return batch.NoSuspect
	}
	return int(binary.BigEndian.Uint32(ordinal)) - 1
}

// diagnose explains a flush that rolled back at the given position, or was never sent.
func (b *Backend) diagnose(job *Job, err error, at position) RolledBack {
	e, ok := errors.AsType[*wire.Error](err)
	if !ok {
		return tryAgain(err)
	}
	if job.Copy != nil {
		return diagnoseCopy(job, e)
	}
	failure, remedy := classify(job, e, at, b.reached(at))
	if failure.Cause == batch.Broken && !b.lost {
		// The usual reason is DDL, and then the rows need a new plan, not a replay.
		if err := b.Verify(job.Table); errors.Is(err, ErrStale) {
			return tryAgain(err)
		}
	}
	remedy &= job.Plan.Guards &^ job.Guards
	failure.Remedied = remedy != 0
	return RolledBack{Failure: failure, Err: e, Remedy: remedy}
}

// diagnoseCopy names no suspect, as a COPY leaves no hint. Its remedy is the merged statement, which does.
func diagnoseCopy(job *Job, e *wire.Error) RolledBack {
	_, remedy := classify(job, e, position{stage: atRows}, batch.NoSuspect)
	failure := batch.Failure{Cause: batch.BadRow, Suspect: batch.NoSuspect, Remedied: true}
	if e.Code == wire.CodeLockTimeout {
		failure.Cause = batch.BlockedRow
	}
	return RolledBack{Failure: failure, Err: e, Remedy: remedy & job.Plan.Guards}
}

// classify names the cause of an error, given the row that the server had reached.
func classify(job *Job, e *wire.Error, at position, reached int) (batch.Failure, plan.Guards) {
	failure := func(cause batch.Cause, suspect int) batch.Failure {
		return batch.Failure{Cause: cause, Suspect: suspect}
	}
	// Foreign keys are checked after the last row, which is then not to blame.
	afterRows := at.stage == atCommit || inForeignKeyCheck(e)

	switch e.Code {
	case wire.CodeLockTimeout, codeDeadlock:
		// The table's lock, and the one for extending it, come without a context. So do
		// a partition's lock and a place in a row's queue, which do blame a row.
		tableLock := e.Code == wire.CodeLockTimeout && e.Where == "" && !job.Plan.Table.Partitioned && !job.Plan.Upsert
		switch {
		case afterRows:
			return failure(batch.BlockedRow, batch.NoSuspect), plan.GuardLockedParents
		case reached == batch.NoSuspect, tableLock:
			return failure(batch.Busy, batch.NoSuspect), 0
		}
		return failure(batch.BlockedRow, reached), 0
	case codeCardinality:
		return failure(batch.Repeat, reached), 0
	case codeForeignKey:
		return failure(batch.BadRow, batch.NoSuspect), plan.GuardParents
	case codeUnique, codeExclusion:
		if job.Plan.Guards&^job.Guards&plan.GuardKeys != 0 {
			return failure(batch.BadRow, reached), plan.GuardKeys
		}
		return failure(batch.BadRow, reached), plan.GuardUnique
	case codeCheck:
		return failure(batch.BadRow, reached), plan.GuardChecks
	case wire.CodeCancelled, codeOutOfMemory:
		return failure(batch.BadRow, batch.NoSuspect), 0 // a smaller batch may fit
	}

	switch {
	case at.stage == atSetUp, inClass(e, classTransactionState, classResources, classSystem, classInternal):
		return failure(batch.Broken, batch.NoSuspect), 0
	case inClass(e, classData):
		return failure(batch.BadRow, reached), plan.GuardValues
	case afterRows:
		return failure(batch.BadRow, batch.NoSuspect), 0
	case reached == batch.NoSuspect && BlamesStatement(e):
		return failure(batch.Broken, batch.NoSuspect), 0
	}
	return failure(batch.BadRow, reached), 0
}
