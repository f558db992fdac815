package load

import (
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
)

// reply is what arrived up to a ReadyForQuery.
type reply struct {
	rows        int
	value, time int64 // of the last row
	count       int   // from the command tag; -1 if there was none
	rolledBack  bool
	garbled     bool
	err         *wire.Error
}

// exchange sends the client's rows and fills in their attempts. Those that it
// leaves untouched are uncertain.
func (c *client) exchange(attempts []record.Attempt) error {
	m, w := &c.mode, c.run.workload
	first := &c.rows[0]
	c.mode = c.driver.counted(&c.uses[w.Statement(first)])
	if err := c.checkOut(first, &attempts[0]); err != nil {
		return err
	}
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
		got, err := c.read(&c.rows[i])
		c.settle(&c.rows[i], &attempts[i], got, err)
		if err != nil {
			return err
		}
	}
	return c.deallocate(first)
}

// checkOut runs what the client's pool does before it hands out the connection.
func (c *client) checkOut(row *workload.Row, a *record.Attempt) error {
	sql := c.run.workload.CheckOut(row.Token)
	if sql == "" {
		return nil
	}
	got, err := c.query(sql)
	if err == nil && got.err != nil && !record.CodeOf(got.err.Code).Refusal() {
		a.Flags |= record.Garbled
	}
	return err
}

// transact runs one row between BEGIN and COMMIT.
func (c *client) transact(row *workload.Row, a *record.Attempt) error {
	got, err := c.query("BEGIN")
	if err == nil && got.err == nil {
		got, err = c.prepare()
	}
	prepared := err == nil && got.err == nil
	if prepared {
		got, err = c.roundTrip(c.mode.appendRequest(c.out[:0], c.run.workload, row), row)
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
	m, w := &c.mode, c.run.workload
	for i := range c.rows {
		for _, row := range [...]*workload.Row{w.Lead(&c.rows[i]), &c.rows[i]} {
			if row == nil {
				continue
			}
			statement := w.Statement(row)
			if m.prepare == prepareEach || (m.prepare == prepareOnce && !c.prepared[statement]) {
				if got, err := c.describe(m.appendPrepare(c.out[:0], w, row)); err != nil || got.err != nil {
					return got, err
				}
				c.prepared[statement] = true
			}
		}
	}
	return reply{}, nil
}

// describe sends a request that prepares a statement. If that ends in Flush, its reply has no ReadyForQuery.
func (c *client) describe(request []byte) (reply, error) {
	if !c.mode.unsynced {
		return c.roundTrip(request, nil)
	}
	c.out = request
	_, err := c.conn.Write(request)
	for err == nil {
		var typ byte
		var body []byte
		switch typ, body, err = c.in.Next(); typ {
		case wire.MsgRowDescription, wire.MsgNoData:
			return reply{}, err
		case wire.MsgErrorResponse:
			refusal := wire.DecodeError(body)
			_, err = c.roundTrip(wire.AppendSync(c.out[:0]), nil)
			return reply{err: refusal}, err
		}
	}
	return reply{}, err
}

func (c *client) deallocate(row *workload.Row) (err error) {
	if c.mode.deallocates() {
		_, err = c.roundTrip(c.mode.appendDeallocate(c.out[:0], c.run.workload, row), nil)
	}
	return err
}

// readBack looks for an acknowledged row on the connection that inserted it.
func (c *client) readBack(row *workload.Row, a *record.Attempt) error {
	request, mark := wire.Begin(c.out[:0], wire.MsgQuery)
	request = append(c.run.workload.AppendReadBack(request, row, a.Value), 0)
	c.extendDeadline(a.Done)
	got, err := c.roundTrip(wire.End(request, mark), nil)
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
		if !c.run.workload.OwnsDetail(row, got.err.Code, got.err.Detail) {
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
		a.Outcome, a.Value, a.Time = record.Acked, got.value, got.time
	}
	wantRows, wantCount := 0, 1+c.run.workload.EarlierRows(row)
	if returns, _, _ := c.run.workload.Returns(row); returns {
		wantRows = got.count
	}
	if got.garbled || got.rows != wantRows || got.count != 0 && got.count != wantCount {
		a.Flags |= record.Garbled
	}
}

func (c *client) query(sql string) (reply, error) {
	return c.roundTrip(wire.AppendQuery(c.out[:0], sql), nil)
}

// roundTrip sends a request that was built in c.out.
func (c *client) roundTrip(request []byte, row *workload.Row) (reply, error) {
	c.out = request
	if _, err := c.conn.Write(request); err != nil {
		return reply{}, err
	}
	return c.read(row)
}

// read takes messages up to the next ReadyForQuery. If they answer a row's statement, it decodes what that returned.
func (c *client) read(row *workload.Row) (reply, error) {
	got := reply{count: -1}
	for {
		typ, body, err := c.in.Next()
		if err != nil {
			return got, err
		}
		switch typ {
		case wire.MsgDataRow:
			if got.rows++; row != nil {
				c.decode(&got, row, body)
			}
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

func (c *client) decode(got *reply, row *workload.Row, body []byte) {
	var err error
	c.returned.Value, c.returned.Time = 0, 0
	c.values, err = wire.DecodeDataRow(c.values[:0], body)
	got.garbled = got.garbled || err != nil || !c.returned.Decode(c.run.workload, row, c.values, c.mode.format)
	got.value, got.time = c.returned.Value, c.returned.Time
}

// tagCount returns the count of a tag such as "INSERT 0 1" if it has one digit, and otherwise -1.
func tagCount(body []byte) int {
	if n := len(body); n > 3 && body[n-3] == ' ' && '0' <= body[n-2] && body[n-2] <= '9' {
		return int(body[n-2] - '0')
	}
	return -1
}
