package session

import (
	"encoding/binary"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"pgcarpool/internal/merge"
	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/wire"
)

// Pools send pings and resets around every statement, and PDO a DEALLOCATE and a SELECT lastval(). Their
// answers follow from the session's own state, so they are built in.

const voidOID = 2278

func oneColumn(name string, oid uint32, size int16) *merge.Description {
	return &merge.Description{Fields: []wire.Field{{Name: name, Type: oid, Size: size, Modifier: -1}}}
}

// The results of the built-in statements. These are never changed.
var (
	noResult      = &merge.Description{}
	pingResult    = oneColumn("?column?", pgtype.Int4OID, 4)
	lastvalResult = oneColumn("lastval", pgtype.Int8OID, 8)
	unlockResult  = oneColumn("pg_advisory_unlock_all", voidOID, 4)
)

// builtinResult returns the description and tag of a built-in statement, or nil for any other.
func builtinResult(verb classify.Verb) (*merge.Description, string) {
	switch verb {
	case classify.Ping:
		return pingResult, "SELECT 1"
	case classify.LastVal:
		return lastvalResult, "SELECT 1"
	case classify.UnlockAll:
		return unlockResult, "SELECT 1"
	case classify.CloseAll:
		return noResult, "CLOSE CURSOR ALL"
	case classify.ResetAll:
		return noResult, "RESET"
	case classify.DiscardAll:
		return noResult, "DISCARD ALL"
	case classify.Deallocate:
		return noResult, "DEALLOCATE"
	case classify.DeallocateAll:
		return noResult, "DEALLOCATE ALL"
	case classify.Listen:
		return noResult, "LISTEN"
	case classify.Unlisten, classify.UnlistenAll:
		return noResult, "UNLISTEN"
	}
	return nil, ""
}

// describeBuiltin returns the description of a statement that parses the same in every database, or nil.
// BEGIN is among them: a client may prepare it while its other connections hold every backend.
func (s *session) describeBuiltin(st *statement) *merge.Description {
	summary := s.summaryOf(st)
	if len(st.declared) > 0 {
		return nil
	}
	if summary.Count == 0 || summary.Only() == classify.Begin {
		return noResult
	}
	desc, _ := builtinResult(summary.Only())
	return desc
}

// builtin answers a request if all of its statements are built in and sure to succeed.
func (s *session) builtin(r *request, st *statement) (done bool, err error) {
	summary := s.summaryOf(st)
	if len(summary.Commands) != summary.Count {
		return false, nil
	}
	for i := range summary.Commands {
		if !s.canAnswer(&summary.Commands[i], summary.Count == 1) {
			return false, nil
		}
	}
	var desc *merge.Description
	if r.binds {
		desc = s.describeBuiltin(st)
		if desc == nil || len(s.bind.Params) > 0 || len(s.bind.ParamFormats) > 0 || !s.bind.ResultFormats.Fits(len(desc.Fields)) {
			return false, nil
		}
	}
	if summary.Has(classify.Listen) {
		if slices.ContainsFunc(summary.Commands, func(c classify.Command) bool { return c.Verb != classify.Listen }) {
			return false, nil
		}
		if e := s.listenToAll(summary.Commands); e != nil {
			return true, s.refuse(r, st, desc, e)
		}
	}

	s.m.metrics.builtin.Inc()
	s.acknowledge(r, st, desc)
	if summary.Count == 0 {
		s.out = wire.AppendEmpty(s.out, wire.MsgEmptyQueryResponse)
	}
	for i := range summary.Commands {
		s.runBuiltin(r, &summary.Commands[i])
	}
	return true, s.ready()
}

// canAnswer reports whether a command needs no backend. Those that can fail must be their request's only one.
func (s *session) canAnswer(c *classify.Command, only bool) bool {
	switch c.Verb {
	case classify.Ping, classify.Listen, classify.Unlisten, classify.UnlistenAll:
		return true
	case classify.LastVal:
		return s.sequences.last.Readable && s.sequences.judged == s.judgement()
	case classify.Deallocate:
		return only && s.statements.get(c.Name.Bytes()) != nil
	case classify.UnlockAll, classify.CloseAll, classify.DeallocateAll:
		return s.link == nil
	case classify.ResetAll:
		return s.link == nil && s.isPristine(false)
	case classify.DiscardAll:
		return only && s.link == nil && s.isPristine(true)
	}
	return false
}

func (s *session) runBuiltin(r *request, c *classify.Command) {
	var buf [48]byte
	var row []byte
	switch c.Verb {
	case classify.Ping:
		row = s.appendNumberRow(buf[:0], r, 1, 4)
	case classify.LastVal:
		row = s.appendNumberRow(buf[:0], r, s.sequences.last.Value, 8)
	case classify.UnlockAll:
		row = wire.AppendDataRow(buf[:0], [][]byte{{}})
	case classify.Deallocate:
		s.statements.recycle(s.statements.put(c.Name.Bytes(), nil))
	case classify.DeallocateAll:
		s.statements.dropNamed()
	case classify.DiscardAll:
		s.statements.dropNamed()
		s.sequences = sequences{}
		s.unlisten(c)
	case classify.Unlisten, classify.UnlistenAll:
		s.unlisten(c)
	}
	desc, tag := builtinResult(c.Verb)
	s.appendResult(r, desc, row, tag)
}

// appendNumberRow appends a row of one integer, whose binary form has the given size.
func (s *session) appendNumberRow(dst []byte, r *request, n int64, size int) []byte {
	var buf [20]byte
	value := strconv.AppendInt(buf[:0], n, 10)
	if r.binds && s.bind.ResultFormats.At(0) == wire.Binary {
		value = binary.BigEndian.AppendUint64(buf[:0], uint64(n))[8-size:]
	}
	return wire.AppendDataRow(dst, [][]byte{value})
}
