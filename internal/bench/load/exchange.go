package load

import (
	"bytes"
	"encoding/binary"
	"strconv"

	"pgcarpool/internal/bench/record"
	"pgcarpool/internal/bench/workload"
	"pgcarpool/internal/wire"
)

// reply is what arrived up to a ReadyForQuery.
type reply struct {
	rows       int
	value      int64 // of the last row
	count      int   // from the command tag; -1 if there was none
	rolledBack bool
	garbled    bool
	err        *wire.Error
}

// exchange sends the client's rows and fills in their attempts. Those that it
// leaves untouched are uncertain.
func (c *client) exchange(attempts []record.Attempt) error {
	m, w := &c.run.mode, c.run.workload
	first := &c.rows[0]
	if first.InTransaction {
		return c.transact(first, &attempts[0])
	}
	if refusal, err := c.prepare(); err != nil || refusal.err != nil {
		for i := range attempts {
			c.settle(&c.rows[i], &attempts[i], refusal, err)
		}
		return err
	}
	c.out = c.out[:0]
	for i := range c.rows {
		c.out = m.appendRequest(c.out, w, &c.rows[i])
	}
	if _, err := c.conn.Write(c.out); err != nil {
		return err
	}
	for i := range attempts {
		got, err := c.read(m.format)
		c.settle(&c.rows[i], &attempts[i], got, err)
		if err != nil {
			return err
		}
	}
	return c.deallocate(first)
}

// transact runs one row between BEGIN and COMMIT.
func (c *client) transact(row *workload.Row, a *record.Attempt) error {
	got, err := c.query("BEGIN")
	if err == nil && got.err == nil {
		got, err = c.prepare()
	}
	prepared := err == nil && got.err == nil
	if prepared {
		got, err = c.roundTrip(c.run.mode.appendRequest(c.out[:0], c.run.workload, row), c.run.mode.format)
	}
	switch {
	case err != nil:
	case got.err != nil:
		_, err = c.query("ROLLBACK")
	default:
		var end reply
		end, err = c.query("COMMIT")
		got.err, got.garbled = end.err, got.garbled || end.rolledBack
	}
	c.settle(row, a, got, err)
	if err != nil || !prepared {
		return err
	}
	return c.deallocate(row)
}

// prepare parses the statements of the client's rows, where the mode does so beforehand.
func (c *client) prepare() (reply, error) {
	m, w := &c.run.mode, c.run.workload
	for i := range c.rows {
		statement := w.Statement(&c.rows[i])
		if m.prepare == prepareEach || (m.prepare == prepareOnce && !c.prepared[statement]) {
			if got, err := c.roundTrip(m.appendPrepare(c.out[:0], w, &c.rows[i]), wire.Text); err != nil || got.err != nil {
				return got, err
			}
			c.prepared[statement] = true
		}
	}
	return reply{}, nil
}

func (c *client) deallocate(row *workload.Row) (err error) {
	if c.run.mode.deallocates() {
		_, err = c.roundTrip(c.run.mode.appendDeallocate(c.out[:0], c.run.workload, row), wire.Text)
	}
	return err
}

// readBack looks for an acknowledged row on the connection that inserted it.
func (c *client) readBack(row *workload.Row, a *record.Attempt) error {
	request, mark := wire.Begin(c.out[:0], wire.MsgQuery)
	request = append(c.run.workload.AppendReadBack(request, row, a.Value), 0)
	c.extendDeadline(a.Done)
	got, err := c.roundTrip(wire.End(request, mark), wire.Text)
	switch {
	case err != nil:
	case got.err != nil:
		if !record.CodeOf(got.err.Code).Refusal() {
			a.Flags |= record.Unseen
		}
	case got.rows > 0:
		a.Flags |= record.Seen
	default:
		a.Flags |= record.Unseen
	}
	return err
}

// settle records a reply, or the error that came in place of its end.
func (c *client) settle(row *workload.Row, a *record.Attempt, got reply, err error) {
	a.Done = c.run.now()
	if got.err != nil {
		a.Code = record.CodeOf(got.err.Code)
		if !row.OwnsDetail(got.err.Code, got.err.Detail) {
			a.Flags |= record.Foreign
		}
	}
	switch {
	case err != nil:
		return
	case got.err != nil:
		a.Outcome = record.Failed
		return
	case got.count == 0:
		a.Outcome = record.Skipped
	default:
		a.Outcome, a.Value = record.Acked, got.value
	}
	wantRows := 0
	if row.Kind == workload.Select || c.run.workload.Returns() {
		wantRows = got.count
	}
	if got.garbled || got.rows != wantRows || got.count < 0 || got.count > 1 {
		a.Flags |= record.Garbled
	}
}

func (c *client) query(sql string) (reply, error) {
	return c.roundTrip(wire.AppendQuery(c.out[:0], sql), wire.Text)
}

// roundTrip sends a request that was built in c.out.
func (c *client) roundTrip(request []byte, format wire.Format) (reply, error) {
	c.out = request
	if _, err := c.conn.Write(request); err != nil {
		return reply{}, err
	}
	return c.read(format)
}

// read takes messages up to the next ReadyForQuery.
func (c *client) read(format wire.Format) (reply, error) {
	got := reply{count: -1}
	for {
		typ, body, err := c.in.Next()
		if err != nil {
			return got, err
		}
		switch typ {
		case wire.MsgDataRow:
			var ok bool
			got.value, ok = c.decodeValue(body, format)
			got.rows, got.garbled = got.rows+1, got.garbled || !ok
		case wire.MsgCommandComplete:
			got.count, got.rolledBack = tagCount(body), string(body) == "ROLLBACK\x00"
		case wire.MsgPortalSuspended:
			got.count = got.rows
		case wire.MsgErrorResponse:
			if got.err = wire.DecodeError(body); got.err.Fatal() || got.err.Code == "08007" {
				return got, errUncertain
			}
		case wire.MsgReadyForQuery:
			return got, nil
		}
	}
}

// decodeValue reads a DataRow that should hold one bigint.
func (c *client) decodeValue(body []byte, format wire.Format) (value int64, ok bool) {
	var err error
	if c.values, err = wire.DecodeDataRow(c.values[:0], body); err != nil || len(c.values) != 1 {
		return 0, false
	}
	if format == wire.Text {
		value, err = strconv.ParseInt(string(c.values[0]), 10, 64)
		return value, err == nil
	}
	if len(c.values[0]) != 8 {
		return 0, false
	}
	return int64(binary.BigEndian.Uint64(c.values[0])), true
}

// tagCount returns the count of a tag such as "INSERT 0 1" if it is 0 or 1, and otherwise -1.
func tagCount(body []byte) int {
	switch {
	case bytes.HasSuffix(body, []byte(" 1\x00")):
		return 1
	case bytes.HasSuffix(body, []byte(" 0\x00")):
		return 0
	}
	return -1
}
