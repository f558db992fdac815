package workload

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"strconv"
	"strings"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// field is one column of a statement's result: the number or the time that the server made, or a value that was sent.
type field struct {
	value, time bool
	echo        *column
}

// fields reads a RETURNING list. Each item ends in the name of what it holds.
func (f *form) fields(list string) (fields []field) {
	if list == "*" {
		if list = f.columnList(""); f.value == "id" {
			list = "id, " + list
		}
		for _, ddl := range f.defaults {
			list += ", " + strings.Fields(ddl)[0]
		}
	}
	for item := range strings.SplitSeq(list, ", ") {
		if name := strings.Trim(item[strings.LastIndexAny(item, ". ")+1:], `"`); name != "" {
			fields = append(fields, field{value: name == f.value, time: name == timeColumn, echo: find(f.columns, name)})
		}
	}
	return fields
}

// Returns reports whether a row's statement returns a row, and whether that holds its value and its time.
func (w *Workload) Returns(r *Row) (row, value, time bool) {
	for _, f := range w.statement(r).fields {
		row, value, time = true, value || f.value, time || f.time
	}
	return row, value, time
}

// Reply is what the audit needs of a returned row.
type Reply struct {
	Value int64
	Time  int64 // microseconds since 1970

	sent []byte // reused from row to row
}

// Decode reads the columns that a row's statement returned, and reports whether they fit what it sent.
func (p *Reply) Decode(w *Workload, r *Row, columns [][]byte, format wire.Format) bool {
	fields := w.statement(r).fields
	ok := len(columns) == len(fields)
	for i := 0; ok && i < len(fields); i++ {
		switch f := fields[i]; {
		case f.value:
			p.Value, ok = DecodeValue(columns[i], format)
		case f.time && format == wire.Binary:
			p.Time, ok = DecodeTime(columns[i])
		case f.time:
			p.Time, ok = parseTime(columns[i], w.zone(r.Token.Client()))
		case f.echo == nil: // a default other than the time
		case f.echo.null(r):
			ok = columns[i] == nil
		case format == wire.Binary || !f.echo.zoned:
			p.sent = f.echo.encode(p.sent[:0], w, r, format)
			ok = bytes.Equal(p.sent, columns[i])
		}
	}
	return ok
}

// DecodeValue reads an integer, or the first half of a UUID.
func DecodeValue(data []byte, format wire.Format) (int64, bool) {
	const uuidText = 36
	switch {
	case format == wire.Text && len(data) == uuidText:
		var half [8]byte
		_, errA := hex.Decode(half[:4], data[:8])
		_, errB := hex.Decode(half[4:6], data[9:13])
		_, errC := hex.Decode(half[6:], data[14:18])
		return int64(binary.BigEndian.Uint64(half[:])), errA == nil && errB == nil && errC == nil
	case format == wire.Text:
		value, err := strconv.ParseInt(string(data), 10, 64)
		return value, err == nil
	case len(data) == 4:
		return int64(binary.BigEndian.Uint32(data)), true
	case len(data) == 8 || len(data) == 16:
		return int64(binary.BigEndian.Uint64(data)), true
	}
	return 0, false
}

const postgresEpoch = 946_684_800 // in seconds since 1970

// DecodeTime reads a binary timestamp as microseconds since 1970.
func DecodeTime(data []byte) (int64, bool) {
	if len(data) != 8 {
		return 0, false
	}
	return int64(binary.BigEndian.Uint64(data)) + postgresEpoch*1e6, true
}

// zone is a time zone that has no summer time.
type zone struct {
	name, suffix string
	offset       time.Duration
}

var zones = [...]zone{
	{"UTC", "+00", 0},
	{"Asia/Kolkata", "+05:30", 330 * time.Minute},
	{"America/Phoenix", "-07", -7 * time.Hour},
	{"UTC", "+00", 0},
	{"Asia/Tokyo", "+09", 9 * time.Hour},
}

func (w *Workload) zone(client int) *zone {
	if w.OneZone {
		return &zones[1]
	}
	return &zones[client%len(zones)]
}

// parseTime reads a timestamptz, which must be shown in the client's own zone.
func parseTime(data []byte, z *zone) (int64, bool) {
	local, ok := bytes.CutSuffix(data, []byte(z.suffix))
	t, err := time.Parse(time.DateTime, string(local))
	return t.Add(-z.offset).UnixMicro(), ok && err == nil
}
