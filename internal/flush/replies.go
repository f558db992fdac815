package flush

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"

	"pgcarpool/internal/wire"
)

// stage is the part of a flush that the server is working on.
type stage uint8

const (
	atSetUp stage = iota
	atRows
	atCheck
	atCommit
)

// position is how far the server has got.
type position struct {
	stage      stage
	first, end int // the rows of the current round
}

// replies matches what the server sends back to the rows of a job. Anything
// that does not add up is an error, and makes the flush uncertain.
type replies struct {
	position
	job        *Job
	own        int // job.ownColumns()
	setUp      int // statements before the rows that have yet to complete
	round      int
	ordinal    int // of the last row returned
	returned   int // in this round
	copied     int // rows sent in a COPY
	checked    bool
	miscounted bool // a command tag was wrong. If DDL is the reason, the check will fail.
	values     [][]byte
}

var errMismatch = errors.New("the server's replies do not match the batch")

// commitWarning is the error for a notice at the commit. The server warns when it stops waiting for a synchronous standby.
func commitWarning(body []byte) error {
	return fmt.Errorf("the commit drew a warning: %w", wire.DecodeError(body))
}

func newReplies(job *Job, copied int, scratch [][]byte) replies {
	r := replies{
		position: position{stage: atRows, end: job.Ends[0]},
		job:      job, own: job.ownColumns(), setUp: job.setUpStatements(), copied: copied, values: scratch,
	}
	if r.setUp > 0 {
		r.stage = atSetUp
	}
	return r
}

func (r *replies) handle(typ byte, body []byte) (err error) {
	switch {
	case typ == wire.MsgCommandComplete:
		return r.complete(body)
	case typ == wire.MsgNoticeResponse && r.stage == atCommit:
		return commitWarning(body)
	case typ != wire.MsgDataRow || r.stage == atSetUp:
		return nil
	}
	if r.values, err = wire.DecodeDataRow(r.values[:0], body); err != nil {
		return err
	}
	if r.stage == atRows {
		return r.row()
	}
	return r.report()
}

// row gives a returned row to the client whose ordinal is its last value.
func (r *replies) row() error {
	asked := len(r.job.Formats)
	if r.own == 0 || len(r.values) != asked+r.own {
		return errMismatch
	}
	ordinal, err := strconv.Atoi(string(r.values[len(r.values)-1]))
	if err != nil || ordinal <= max(r.ordinal, r.first) || ordinal > r.end {
		return errMismatch
	}
	r.ordinal = ordinal
	r.returned++

	row := r.job.Rows[ordinal-1]
	row.Fate = Stored
	if asked > 0 {
		row.Reply = wire.AppendDataRow(row.Reply, r.values[:asked])
	}
	currvals := r.values[asked:]
	for i, s := range r.job.Plan.Sequences {
		if s.Returned() {
			if len(currvals[0]) != 8 {
				return errMismatch
			}
			row.Sequences[i] = int64(binary.BigEndian.Uint64(currvals[0]))
			currvals = currvals[1:]
		}
	}
	return nil
}

// complete moves on to the next statement.
func (r *replies) complete(body []byte) error {
	if r.setUp > 1 {
		r.setUp--
		return nil
	}
	if r.stage != atRows {
		r.stage++
		return nil
	}
	want, prefix := r.returned, "INSERT 0 "
	if r.job.Copy != nil {
		want, prefix = r.copied, "COPY "
	} else if r.own == 0 {
		want = r.end - r.first
	}
	count, _ := bytes.CutPrefix(bytes.TrimSuffix(body, []byte{0}), []byte(prefix))
	if n, err := strconv.Atoi(string(count)); err != nil || n != want {
		r.miscounted = true
	}
	r.round++
	if r.round == len(r.job.Ends) {
		r.stage = atCheck
	} else {
		r.first, r.end, r.returned = r.end, r.job.Ends[r.round], 0
	}
	return nil
}

// report reads the check's row: its stamp, the IDs drawn, and the rows that guards turned away.
func (r *replies) report() error {
	if r.stage != atCheck || len(r.values) != 3 {
		return errMismatch
	}
	r.checked = true
	if r.job.Copy != nil {
		return nil // the prelude has told all
	}
	if err := readDrawn(r.job, r.values[1]); err != nil {
		return err
	}
	return readRejected(r.job.Rows, r.values[2])
}

// readDrawn gives each row its ID from the value of plan.DrawnSetting.
func readDrawn(job *Job, setting []byte) error {
	drawn := job.drawn()
	if drawn < 0 {
		return nil
	}
	n := 0
	for text := range bytes.FieldsFuncSeq(setting, func(c rune) bool { return c == ',' || c == '{' || c == '}' }) {
		id, err := strconv.ParseInt(string(text), 10, 64)
		if err != nil || n == len(job.Rows) {
			return errMismatch
		}
		job.Rows[n].Sequences[drawn] = id
		n++
	}
	if n != len(job.Rows) {
		return errMismatch
	}
	return nil
}

// readRejected marks the rows that the value of plan.RejectedSetting names.
func readRejected(rows []*Row, setting []byte) error {
	for text := range bytes.FieldsSeq(setting) {
		ordinal, err := strconv.Atoi(string(text))
		if err != nil || ordinal < 1 || ordinal > len(rows) || rows[ordinal-1].Fate == Stored {
			return errMismatch
		}
		rows[ordinal-1].Fate = TurnedAway
	}
	return nil
}

// settle checks that a flush without an error ran to its end.
func (r *replies) settle() error {
	if r.stage != atCommit || !r.checked || r.miscounted {
		return errMismatch
	}
	return nil
}
