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

// ErrRecheck means that the table may have changed. The next flush finds out.
var ErrRecheck = errors.New("the table's check failed")

// The SQLSTATEs that get their own treatment.
const (
	codeCardinality = "21000"
	codeForeignKey  = "23503"
	codeUnique      = "23505"
	codeCheck       = "23514"
	codeExclusion   = "23P01"
	codeDeadlock    = "40P01"
	codeOutOfMemory = "53200"
	codeCancelled   = "57014"
	// CodeLockTimeout is the SQLSTATE of a lock that was not had in time.
	CodeLockTimeout = "55P03"
)

// abortsCommit reports whether an error at Sync comes from a deferred check,
// which precedes the commit. Any other may have followed it.
func abortsCommit(e *wire.Error) bool {
	return e.Code == CodeLockTimeout || slices.Contains([]string{"22", "23", "40", "42"}, e.Class()) || inForeignKeyCheck(e)
}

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
		return RolledBack{Failure: batch.Failure{Cause: batch.Busy}, Err: err}
	}
	if job.Bulk != nil {
		// A COPY leaves no hint. Its remedy is the merged statement, which does.
		failure, remedy := classify(job, e, position{stage: atRows}, batch.NoSuspect)
		if failure.Cause = batch.BadRow; e.Code == CodeLockTimeout {
			failure.Cause = batch.BlockedRow
		}
		failure.Remedied = true
		return RolledBack{Failure: failure, Err: e, Remedy: remedy & job.Plan.Guards}
	}
	failure, remedy := classify(job, e, at, b.reached(at))
	if failure.Cause == batch.Broken && !b.lost {
		// The usual reason is DDL, and then the rows need a new plan, not a replay.
		if err := b.Verify(job.Table); errors.Is(err, ErrStale) {
			return RolledBack{Failure: batch.Failure{Cause: batch.Busy}, Err: err}
		}
	}
	remedy &= job.Plan.Guards &^ job.Guards
	failure.Remedied = remedy != 0
	return RolledBack{Failure: failure, Err: e, Remedy: remedy}
}

// classify names the cause of an error, given the row that the server had reached.
func classify(job *Job, e *wire.Error, at position, reached int) (batch.Failure, plan.Guards) {
	failure := func(cause batch.Cause, suspect int) batch.Failure {
		return batch.Failure{Cause: cause, Suspect: suspect}
	}
	// Foreign keys are checked after the last row, which is then not to blame.
	afterRows := at.stage == atCommit || inForeignKeyCheck(e)

	switch e.Code {
	case CodeLockTimeout, codeDeadlock:
		switch {
		case afterRows:
			return failure(batch.BlockedRow, batch.NoSuspect), plan.GuardLockedParents
		case reached == batch.NoSuspect, e.Code == CodeLockTimeout && e.Where == "" && !job.Plan.Table.Partitioned && !job.Plan.Upsert:
			// The table's lock, or the one for extending it. A partition's lock and
			// a place in a row's queue come without a context too, and do blame a row.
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
	case codeCancelled, codeOutOfMemory:
		return failure(batch.BadRow, batch.NoSuspect), 0 // a smaller batch may fit
	}

	switch class := e.Class(); {
	case at.stage == atSetUp, slices.Contains([]string{"25", "53", "58", "XX"}, class):
		return failure(batch.Broken, batch.NoSuspect), 0
	case class == "22":
		return failure(batch.BadRow, reached), plan.GuardValues
	case afterRows:
		return failure(batch.BadRow, batch.NoSuspect), 0
	case reached == batch.NoSuspect && slices.Contains([]string{"0A", "42", "55"}, class):
		return failure(batch.Broken, batch.NoSuspect), 0
	}
	return failure(batch.BadRow, reached), 0
}
