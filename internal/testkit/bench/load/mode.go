package load

import (
	"strconv"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
)

// preparation is when a statement is parsed.
type preparation uint8

const (
	prepareNever  preparation = iota // a simple query
	prepareOnce                      // in a round trip of its own, at first use on a connection
	prepareInline                    // unnamed, along with each Bind
	prepareEach                      // in a round trip of its own, before each Bind
)

// mode is one family of drivers' way to send a statement.
type mode struct {
	prepare  preparation
	named    bool
	literals bool
	format   wire.Format // of parameters and results
	describe bool        // the portal, after Bind
	maxRows  int32
	closes   bool            // the portal, before Sync
	flushes  bool            // before Sync
	unsynced bool            // the round trip that prepares ends in Flush
	typing   workload.Typing // if it declares types, format is only that of results
	patience uint8           // the uses of a statement that are unnamed, before it is prepared
}

var modes = map[string]mode{
	"prepared":   {prepare: prepareOnce, named: true, format: wire.Binary},             // pgx, pgJDBC
	"text":       {prepare: prepareOnce, named: true, describe: true},                  // psycopg 3, postgres.js
	"limit":      {prepare: prepareOnce, named: true, format: wire.Binary, maxRows: 1}, // asyncpg
	"unnamed":    {prepare: prepareInline, describe: true},                             // node-postgres
	"describe":   {prepare: prepareEach},                                               // lib/pq
	"deallocate": {prepare: prepareEach, named: true, describe: true},                  // PDO
	"simple":     {prepare: prepareNever, literals: true},                              // psycopg2, Django
	"literal":    {prepare: prepareInline, literals: true, describe: true},             // ActiveRecord

	"jdbc":  {prepare: prepareOnce, named: true, typing: workload.BySetter, patience: 4},
	"sized": {prepare: prepareInline, describe: true, typing: workload.ByValue}, // psycopg 3 behind a pooler

	// Rust's sqlx, R2DBC and Postgrex send these.
	"close":    {prepare: prepareOnce, named: true, format: wire.Binary, closes: true},
	"flush":    {prepare: prepareOnce, named: true, format: wire.Binary, flushes: true},
	"unsynced": {prepare: prepareEach, closes: true, unsynced: true},
}

// counted returns the mode for a statement's next use, and counts that.
func (m mode) counted(uses *uint8) mode {
	if *uses < m.patience {
		*uses++
		m.prepare, m.named, m.describe = prepareInline, false, true
	}
	return m
}

// deallocates reports whether each statement has a new name, and is dropped after use.
func (m *mode) deallocates() bool { return m.prepare == prepareEach && m.named }

// appendName appends the name of a row's statement, without a terminator.
func (m *mode) appendName(dst []byte, w *workload.Workload, r *workload.Row) []byte {
	switch {
	case m.deallocates():
		return strconv.AppendInt(append(dst, 's'), int64(r.Token.Index()), 10)
	case m.named:
		return strconv.AppendInt(append(dst, 's'), int64(w.Statement(r)), 10)
	}
	return dst
}

func (m *mode) appendParse(dst []byte, w *workload.Workload, r *workload.Row) []byte {
	dst, mark := wire.Begin(dst, wire.MsgParse)
	dst = append(m.appendName(dst, w, r), 0)
	dst = append(w.AppendSQL(dst, r, m.literals), 0)
	if m.typing != workload.Untyped {
		return wire.End(w.AppendTypes(dst, r, m.typing), mark)
	}
	return wire.End(append(dst, 0, 0), mark)
}

// appendPrepare appends the round trip that parses and describes a statement.
func (m *mode) appendPrepare(dst []byte, w *workload.Workload, r *workload.Row) []byte {
	dst = m.appendParse(dst, w, r)
	if !m.deallocates() {
		var mark int
		dst, mark = wire.Begin(dst, wire.MsgDescribe)
		dst = wire.End(append(m.appendName(append(dst, wire.KindStatement), w, r), 0), mark)
	}
	if m.unsynced {
		return wire.AppendEmpty(dst, wire.MsgFlush)
	}
	return wire.AppendSync(dst)
}

// appendRequest appends the round trip that runs a row's statement.
func (m *mode) appendRequest(dst []byte, w *workload.Workload, r *workload.Row) []byte {
	lead := w.Lead(r)
	if m.prepare == prepareNever {
		dst, mark := wire.Begin(dst, wire.MsgQuery)
		if lead != nil {
			dst = append(w.AppendSQL(dst, lead, true), "; "...)
		}
		return wire.End(append(w.AppendSQL(dst, r, true), 0), mark)
	}
	if lead != nil {
		dst = m.appendStatement(dst, w, lead)
	}
	if dst = m.appendStatement(dst, w, r); m.flushes {
		dst = wire.AppendEmpty(dst, wire.MsgFlush)
	}
	return wire.AppendSync(dst)
}

func (m *mode) appendStatement(dst []byte, w *workload.Workload, r *workload.Row) []byte {
	if m.prepare == prepareInline {
		dst = m.appendParse(dst, w, r)
	}
	dst = m.appendBind(dst, w, r)
	if m.describe {
		dst = wire.AppendDescribe(dst, wire.KindPortal, "")
	}
	if dst = wire.AppendExecute(dst, "", m.maxRows); m.closes {
		dst = wire.AppendClose(dst, wire.KindPortal, "")
	}
	return dst
}

func (m *mode) appendBind(dst []byte, w *workload.Workload, r *workload.Row) []byte {
	dst, mark := wire.Begin(dst, wire.MsgBind)
	dst = append(m.appendName(append(dst, 0), w, r), 0)
	switch {
	case m.literals:
		dst = append(dst, 0, 0, 0, 0) // no formats and no values
	case m.typing != workload.Untyped:
		dst = w.AppendTypedParams(dst, r, m.typing)
	default:
		format := r.Format(m.format)
		dst = w.AppendParams(append(dst, 0, 1, 0, byte(format)), r, format)
	}
	return wire.End(append(dst, 0, 1, 0, byte(m.format)), mark)
}

func (m *mode) appendDeallocate(dst []byte, w *workload.Workload, r *workload.Row) []byte {
	dst, mark := wire.Begin(dst, wire.MsgQuery)
	return wire.End(append(m.appendName(append(dst, "DEALLOCATE "...), w, r), 0), mark)
}
