package flush

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// report is a transaction's last statement. It makes the commit wait for the disk, and returns what the statements over arrays have noted.
var report = Statement{SQL: `SELECT pg_catalog.now(), pg_catalog.clock_timestamp(),
  pg_catalog.current_setting(` + plan.DrawnSetting + `, true), pg_catalog.current_setting(` + plan.RejectedSetting + `, true), ` + backend.LoadedSQL + `
WHERE ` + backend.DurableCondition}

// limitTime has the server end the transaction, where it can, if this node stops in the middle of it.
func (p *program) limitTime() {
	if limit := p.backend.conn.TransactionLimit(); limit > 0 {
		p.set("transaction_timeout", milliseconds(limit))
	}
}

// conclude queues what must follow a transaction's rows.
func (p *program) conclude(tables []*Table, onRow func(*program, *step) error) {
	last, at := &report, step{}
	if p.databaseCheck = ""; len(tables) == 1 && !tables[0].runsCode { // that saves a statement
		t := tables[0]
		p.databaseCheck, last, at = t.databaseCheck, p.backend.constant(t.checkedReport), step{role: forCheck, table: t}
	}
	p.testPlans()
	for _, t := range tables {
		p.check(t, readStamp)
	}
	p.awaitNotifiers()
	if onRow == nil {
		onRow = readLoaded
	}
	at.onRow = onRow
	p.query(last, at)
}

// awaitNotifiers lets a commit that notifies queue for the lock that only other such commits hold. Giving up would send its rows there one by one.
func (p *program) awaitNotifiers() {
	if slices.ContainsFunc(p.tables, func(t *Table) bool { return t.notifies }) {
		p.set("lock_timeout", []byte("0"))
	}
}

func readLoaded(p *program, _ *step) error {
	v := p.values
	if len(v) != 5 || len(v[1]) != 8 || len(v[4]) != 8 {
		return errMismatch
	}
	p.backend.noteLoaded(v[4])
	return nil
}

func readReport(p *program, s *step) error {
	v := p.values
	if err := readLoaded(p, s); err != nil {
		return err
	}
	if err := p.clock.read(v[0]); err != nil {
		return err
	}
	p.worked = time.Duration(int64(binary.BigEndian.Uint64(v[1]))-p.clock.now) * time.Microsecond
	if err := p.readDrawn(v[2]); err != nil {
		return err
	}
	return p.readRejected(v[3])
}

// readDrawn gives each row that went in arrays its ID, from the value of plan.DrawnSetting.
func (p *program) readDrawn(text []byte) error {
	for _, r := range p.rows {
		shape := r.Form.Shape
		if r.encoding != Arrays || shape.drawn < 0 {
			continue
		}
		text = bytes.TrimLeft(text, "{,}")
		end := max(0, bytes.IndexAny(text, ",}"))
		id, err := strconv.ParseInt(string(text[:end]), 10, 64)
		if err != nil {
			return errMismatch
		}
		r.Sequences[shape.drawn], text = Draw{Value: id, Readable: true}, text[end:]
	}
	if len(bytes.Trim(text, "}")) > 0 {
		return errMismatch
	}
	return nil
}

// readRejected marks the rows that the value of plan.RejectedSetting names.
func (p *program) readRejected(text []byte) error {
	for fields := bytes.Fields(text); len(fields) > 1; fields = fields[2:] {
		place, err := strconv.Atoi(string(fields[0]))
		guard, guardErr := strconv.Atoi(string(fields[1]))
		if err != nil || guardErr != nil || place < 0 || place >= len(p.rows) || p.rows[place].Fate == Stored {
			return errMismatch
		}
		if r := p.rows[place]; plan.Guards(guard) == plan.GuardKeys {
			r.loseClaim()
		} else {
			r.Fate, r.Guard = TurnedAway, plan.Guards(guard)
		}
	}
	return nil
}
