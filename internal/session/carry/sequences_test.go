package carry

import (
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/merge"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
)

func TestEditedTextIsBounded(t *testing.T) {
	const call, calls = "currval(x),", 4000
	var q Sequences
	for oid := range uint32(2000) {
		q.Drew([]merge.SequenceValue{{OID: 20_000 + oid, Value: 1, Readable: true}})
	}
	e := Edit([]byte(strings.Repeat(call, calls)), true)
	for at := 0; at < calls*len(call); at += len(call) {
		q.EditCall(e, classify.SequenceCall{Start: at, ArgStart: at + 8, ArgEnd: at + 9, End: at + 10}, Site{Reach: new(plain.State)})
	}
	if text, edited := e.Finish(); edited == nil || len(text) > 17<<20 {
		t.Errorf("the text has %d bytes", len(text))
	}
}

func TestRepeatedProbesDoNotGrowWithTheSequences(t *testing.T) {
	var q Sequences
	for oid := range uint32(2000) {
		q.Drew([]merge.SequenceValue{{OID: 20_000 + oid, Value: 1, Readable: true}})
	}
	d := Draws{Unnamed: true}
	for range 20 {
		q.Absorb(nil)
	}
	if len(q.current) != 2000 {
		t.Errorf("the probes left %d values", len(q.current))
	}
	d.Narrow([]string{"t", "20000 20007"})
	if parts := len(q.ProbeSQL(d, OnDrawn)); parts > 1 {
		t.Errorf("a probe has %d parts", parts)
	}
}

func TestOnlyAsks(t *testing.T) {
	for sql, want := range map[string]bool{
		"SELECT lastval()": true,
		"select lastval() + 1 AS id, pg_catalog.currval(pg_get_serial_sequence('t', 'id'));": true,
		"SELECT 1":                           false,
		"SELECT f(), lastval()":              false,
		"SELECT currval(f())":                false,
		"SELECT lastval() FROM v":            false,
		"SELECT lastval()::d":                false,
		"SELECT lastval(); SELECT lastval()": false,
	} {
		var text classify.Summary
		if text.Classify([]byte(sql), sqltext.Dialect{StandardStrings: true}); OnlyAsks([]byte(sql), &text) != want {
			t.Errorf("%s: want %t", sql, want)
		}
	}
}
