package convoy

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/convoy/form"
	"github.com/pgcarpool/pgcarpool/internal/session/lease"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
)

// A convoy's own statements. It keeps its locks to its end, so it waits for one only briefly, or it could deadlock a migration.
// It is rolled back, since after unseen DDL a commit could notify, and the read may run again.
var (
	begin  = lease.Statement{Number: 60, SQL: "BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY"}
	limits = lease.Statement{Number: 61, SQL: "SELECT pg_catalog.current_setting('default_transaction_isolation'), " +
		"pg_catalog.set_config('lock_timeout', '5', true), pg_catalog.set_config('statement_timeout', $1, true)"}
	clock    = lease.Statement{Number: 62, SQL: "SELECT pg_catalog.clock_timestamp()"}
	rollback = lease.Statement{Number: 63, SQL: "ROLLBACK"}
)

// isolation is the level that a convoy's reads would have had alone.
type isolation string

const (
	readCommitted  isolation = "read committed"
	repeatableRead isolation = "repeatable read"
	serializable   isolation = "serializable"
	unlimited      isolation = "unlimited" // the server has refused the convoy's limits
)

func (i isolation) bars(v *plain.Verdict) bool {
	return i == serializable || i == repeatableRead && v.Kinds.Has(plain.RunsCode) || i == unlimited
}

// MaxRows is the most in one answer.
const MaxRows = 200

const (
	maxAnswer = 32 << 10 // bytes

	// timeEvery is how often a lane's convoy reads the server's clock between its groups.
	timeEvery = plain.Moment(2 * time.Millisecond)
	// settling is for how long after a change convoys parse anew. While changes keep coming, a kept copy would mostly be wasted.
	settling = plain.Moment(20 * time.Millisecond)
	// A read that costs more than its planning may have a plan from when its table was small. Its copy lasts for costlyLife.
	planning, costlyLife = 200 * time.Microsecond, plain.Moment(time.Second)
)

// step is a message that the server has yet to answer.
type step struct {
	kind  stepKind
	group int // in trip.groups
	read  int // in trip.reads: the one that is at fault if it fails
}

type stepKind uint8

const (
	acknowledged stepKind = iota // of a read or its group, and has no result
	describesCopy
	describesRead
	executes
	own // of the convoy's, and has no result
	setsLimits
	startsClock
	stopsClock
)

var errOutOfStep = errors.New("a reply does not fit its convoy")

// exchange sends the convoy and takes all replies, but those to the check. It fails only if the backend is of no more use.
// The reads that it has not settled have their answers.
func (t *trip) exchange() (isolation, error) {
	l := t.line
	t.encode()
	ahead := len(l.Ops.Pending())
	t.queueEnd()
	if err := l.ExchangeBut(len(l.Ops.Pending()) - ahead); err != nil {
		return "", err
	}
	level, rest, err := t.decode()
	if err != nil {
		return "", l.Lose(err)
	} else if len(rest) == 0 {
		return level, nil
	}
	// The line takes the error for the ROLLBACK's, since the server skips that too.
	err = l.Exchange()
	if t.fail(rest, l.Answer.Err); err != nil {
		return "", err
	} else if rest[0].kind >= own && level == "" {
		level = unlimited
	}
	t.queueEnd()
	return level, nil
}

func (t *trip) queueEnd() {
	t.line.BindAndExecute(nil, t.driver.Prepare(rollback, relay.Asked()), relay.Asked(), nil)
	t.driver.QueueCheck(t.asked)
	t.line.Sync(relay.Asked())
}

// encode queues all up to the ROLLBACK. The line knows of the messages up to the limits.
func (t *trip) encode() {
	l, q, ahead := t.line, t.lane, relay.Op{Hidden: true, Begins: true}
	l.BindAndExecute(nil, t.driver.Prepare(begin, ahead), ahead, nil)
	limitsName, clockName := t.driver.Prepare(limits, ahead), t.driver.Prepare(clock, ahead)
	t.steps = t.steps[:0]
	t.runOwn(step{kind: setsLimits}, wire.Bind{Statement: limitsName, Params: [][]byte{strconv.AppendInt(nil, q.timeout.Milliseconds(), 10)}})
	last, timed := q.timedAt.Load(), t.reads[t.groups[0].from].trial
	timed = timed || t.left-plain.Moment(last) > timeEvery && q.timedAt.CompareAndSwap(last, int64(t.left))
	readClock := wire.Bind{Statement: clockName, ResultFormats: wire.Formats{wire.Binary}}
	for i := range t.groups {
		g := &t.groups[i]
		if len(l.Send) > relay.MaxAhead-2*maxRequest { // or both sides could wait to write
			t.postpone(g.from, g.to)
			continue
		}
		t.giveCopy(i)
		if timed {
			t.runOwn(step{startsClock, i, g.from}, readClock)
		}
		for n := g.from; n < g.to; n++ {
			if n > g.from && len(l.Send) > relay.MaxAhead-2*maxRequest {
				t.postpone(n, g.to)
				g.to = n
				break
			}
			t.encodeRead(i, n)
		}
		if timed {
			t.runOwn(step{stopsClock, i, g.from}, readClock)
		}
	}
}

// postpone leaves some reads to the next convoy.
func (t *trip) postpone(from, to int) {
	for i := from; i < to; i++ {
		t.reads[i].tries--
		t.retry(i)
	}
}

func (t *trip) runOwn(s step, bind wire.Bind) {
	t.line.Send = wire.AppendExecute(bind.Append(t.line.Send), "", 0)
	t.steps = append(t.steps, step{own, s.group, s.read}, s)
}

// giveCopy sees that the backend has a group's statement, unless no read needs that. A Describe waits for the tables' locks, as a Parse would.
func (t *trip) giveCopy(i int) {
	l, g := t.line, &t.groups[i]
	reads := t.reads[g.from:g.to]
	if !slices.ContainsFunc(reads, func(r *read) bool { return !r.custom }) {
		return
	}
	k := t.driver.Copy(g.form)
	g.copy = k
	g.fresh = !k.Holds(g.form.CopyKey) || k.Desc == nil || !g.held.Covered || k.At <= t.servesSince(g) || t.left-plain.Moment(t.lane.shakenAt.Load()) < settling ||
		g.form.Cost() > planning && t.left-k.At > costlyLife
	if g.fresh {
		t.driver.Renew(k)
		l.Send = wire.AppendParse(wire.AppendClose(l.Send, wire.KindStatement, k.Name), k.Name, g.form.SQL, g.form.Types)
		t.steps = append(t.steps, step{acknowledged, i, g.from}, step{acknowledged, i, g.from})
	}
	if g.serial, g.parsed, g.desc = k.Serial, k.At, k.Desc; g.fresh || slices.ContainsFunc(reads, func(r *read) bool { return len(r.bind) == 0 }) {
		l.Send = wire.AppendDescribe(l.Send, wire.KindStatement, k.Name)
		t.steps = append(t.steps, step{describesCopy, i, g.from})
	}
}

func (t *trip) encodeRead(i, n int) {
	l, g, r := t.line, &t.groups[i], t.reads[n]
	if r.Replies, r.Description = r.Replies[:0], nil; len(r.bind) == 0 {
		return
	} else if g.form.Loose && t.driver.Verdict(new(plain.Parse(r.sql, g.form.Dialect, g.form.Types))) != g.verdict { // its values matter
		t.blame(n, form.Failed)
		return
	} else if !r.custom && !g.copy.Holds(g.form.CopyKey) || !r.mayRun() {
		t.settle(n, alone)
		return
	}
	var name []byte
	if sql := g.form.SQL; r.custom {
		if g.form.Loose {
			sql = r.sql
		}
		l.Send, l.Unnamed = wire.AppendDescribe(wire.AppendParse(l.Send, "", sql, g.form.Types), wire.KindStatement, ""), nil
		t.steps = append(t.steps, step{acknowledged, i, n}, step{describesRead, i, n})
	} else {
		name = g.copy.Name
	}
	limit := int32(MaxRows + 1)
	if r.limit > 0 {
		limit = min(limit, r.limit)
	}
	out, mark := wire.Begin(l.Send, wire.MsgBind)
	out = append(append(append(out, 0), name...), r.bind[wire.HeaderLen+1:]...)
	l.Send = wire.AppendExecute(wire.End(out, mark), "", limit)
	t.steps = append(t.steps, step{acknowledged, i, n}, step{executes, i, n})
}

// decoder is what one reply leaves for the next.
type decoder struct {
	*trip
	level   isolation
	params  []uint32
	started int64 // the server's clock, in microseconds
}

// decode takes the replies to the steps. It stops ahead of an error, and returns the steps that are left.
func (t *trip) decode() (_ isolation, rest []step, _ error) {
	d, conn := decoder{trip: t}, t.line.Conn
	for rest = t.steps; len(rest) > 0; {
		typ, length, err := conn.R.Header()
		if err != nil || typ == wire.MsgErrorResponse {
			return d.level, rest, err
		}
		s := rest[0]
		if r := t.reads[s.read]; typ == wire.MsgNoticeResponse || typ == wire.MsgDataRow && s.kind == executes && (r == nil || len(r.Replies)+length > maxAnswer) {
			t.stray(s, typ)
			if err := conn.R.Stream(io.Discard); err != nil {
				return "", nil, err
			}
			continue
		}
		typ, body, err := conn.Next()
		if err != nil {
			return "", nil, err
		}
		if ends, err := d.take(s, typ, body); err != nil {
			return "", nil, err
		} else if ends {
			rest = rest[1:]
		}
	}
	return d.level, nil, nil
}

// stray takes a notice, or a row too many. A notice may come of a Parse or a plan that other reads share.
func (t *trip) stray(s step, typ byte) {
	switch g := &t.groups[s.group]; {
	case typ != wire.MsgNoticeResponse:
		t.blame(s.read, form.Wide)
	case s.kind == executes:
		t.blame(s.read, form.Failed)
	default:
		if g.copy != nil {
			g.copy.Serial = 0
		}
		t.refuse(g, form.Refused)
	}
}

// take takes a reply to a step, and reports whether that was its last.
func (d *decoder) take(s step, typ byte, body []byte) (ends bool, err error) {
	r := d.reads[s.read]
	switch typ {
	case wire.MsgParameterStatus:
		return false, nil
	case wire.MsgParseComplete, wire.MsgBindComplete, wire.MsgCloseComplete:
		if s.kind != acknowledged && s.kind != own {
			return false, errOutOfStep
		}
	case wire.MsgParameterDescription:
		d.params, err = wire.DecodeParameterDescription(body)
		return false, err
	case wire.MsgRowDescription:
		return true, d.describe(s, body)
	case wire.MsgDataRow:
		if s.kind != executes {
			return false, d.takeOwnRow(s, body)
		}
		r.Replies = wire.Append(r.Replies, typ, body)
		return false, nil
	case wire.MsgCommandComplete, wire.MsgPortalSuspended:
		if s.kind != executes || r == nil {
			break
		}
		if r.Replies = wire.Append(r.Replies, typ, body); typ == wire.MsgPortalSuspended && (r.limit == 0 || r.limit > MaxRows) {
			d.blame(s.read, form.Wide)
		}
	default:
		return false, errOutOfStep
	}
	return true, nil
}

func (d *decoder) describe(s step, body []byte) error {
	g := &d.groups[s.group]
	if s.kind == describesCopy && !g.fresh {
		return nil
	}
	fields, err := wire.DecodeRowDescription(body)
	switch desc := g.form.Describe(&merge.Description{Params: d.params, Fields: fields}); {
	case s.kind == describesCopy:
		if g.desc = desc; g.copy.Serial == g.serial {
			g.copy.Desc = desc
		}
	case s.kind == describesRead && d.reads[s.read] != nil:
		d.reads[s.read].Description = desc
	}
	return err
}

func (d *decoder) takeOwnRow(s step, body []byte) error {
	var room [3][]byte
	values, err := wire.DecodeDataRow(room[:0], body)
	switch {
	case err != nil || len(values) == 0:
		return errOutOfStep
	case s.kind == setsLimits:
		d.level = isolation(values[0])
	case len(values[0]) != 8:
		return errOutOfStep
	case s.kind == startsClock:
		d.started = int64(binary.BigEndian.Uint64(values[0]))
	case s.kind == stopsClock:
		d.groups[s.group].took = time.Duration(int64(binary.BigEndian.Uint64(values[0]))-d.started) * time.Microsecond
	}
	return nil
}

// fail takes the error of the first of the steps that are left. The server has skipped the others. It is nil if the backend is lost.
func (t *trip) fail(rest []step, e *wire.Error) {
	s := rest[0]
	if g := &t.groups[s.group]; s.kind < own && e != nil {
		if g.copy != nil && e.Class() != "22" { // DDL may have changed its result
			g.copy.Serial = 0
		}
		switch e.Code {
		case codeLocked:
			t.blame(s.read, form.Blocked)
		case wire.CodeCancelled:
			t.blame(s.read, form.Slow)
		default:
			t.blame(s.read, form.Failed)
		}
	}
	// A Parse or Bind may have computed a constant, unless it has stopped at a table's lock, outside any function.
	computed := s.kind == executes || s.kind < own && (e == nil || e.Code != codeLocked || e.Field(wire.FieldContext) != "")
	for _, skipped := range rest {
		if skipped.kind == executes && (!computed || skipped.read != s.read) { // it has not run
			confirm(t.reads[skipped.read : skipped.read+1])
		}
	}
	for _, skipped := range rest {
		switch skipped.kind {
		case describesCopy:
			t.retryAll(&t.groups[skipped.group])
		case executes:
			t.retry(skipped.read)
		}
	}
}

const codeLocked = "55P03"
