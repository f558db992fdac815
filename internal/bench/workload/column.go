package workload

import (
	"encoding/binary"
	"encoding/hex"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"pgcarpool/internal/wire"
)

// column is one value of an insert. Its binary form is the one that the server
// sends back, so the audit can compare bytes.
type column struct {
	name     string
	ddl      string
	bare     bool   // its literal has no quotes
	cast     string // follows its literal
	nullable bool   // the column that a BadNull row leaves NULL
	encode   encoder
}

type encoder func(dst []byte, w *Workload, r *Row, f wire.Format) []byte

func (c *column) null(r *Row) bool { return c.nullable && r.Kind == BadNull }

// appendValue appends the value behind its length, as Bind and COPY want it.
func (c *column) appendValue(dst []byte, w *Workload, r *Row, f wire.Format) []byte {
	if c.null(r) {
		return wire.AppendValue(dst, nil)
	}
	start := len(dst) + 4
	dst = c.encode(append(dst, 0, 0, 0, 0), w, r, f)
	binary.BigEndian.PutUint32(dst[start-4:], uint32(len(dst)-start))
	return dst
}

// appendLiteral appends the value as SQL. No generated text holds a quote.
func (c *column) appendLiteral(dst []byte, w *Workload, r *Row) []byte {
	switch {
	case c.null(r):
		return append(dst, "NULL"...)
	case c.bare:
		return c.encode(dst, w, r, wire.Text)
	}
	dst = c.encode(append(dst, '\''), w, r, wire.Text)
	return append(append(dst, '\''), c.cast...)
}

// The columns of the reference row.
var (
	workflowColumn = column{name: "workflow_id", ddl: "uuid NOT NULL", cast: "::uuid", encode: encodeWorkflow}
	seqColumn      = integerColumn("seq", "int NOT NULL CHECK (seq >= 0)", 4, func(r *Row) int64 {
		if r.Kind == BadCheck {
			return -int64(r.Seq)
		}
		return int64(r.Seq)
	})
	eventColumn = column{name: "event_type", ddl: "text NOT NULL", nullable: true,
		encode: oneOf("WorkflowTaskScheduled", "WorkflowTaskCompleted", "ActivityStarted", "ActivityCompleted", "TimerFired")}
	payloadColumn = column{name: "payload", ddl: "jsonb NOT NULL", cast: "::jsonb", encode: encodeJSONB}
)

func integerColumn(name, ddl string, width int, value func(*Row) int64) column {
	return column{name: name, ddl: ddl, bare: true, encode: func(dst []byte, _ *Workload, r *Row, f wire.Format) []byte {
		switch {
		case f == wire.Text:
			return strconv.AppendInt(dst, value(r), 10)
		case width == 4:
			return binary.BigEndian.AppendUint32(dst, uint32(value(r)))
		}
		return binary.BigEndian.AppendUint64(dst, uint64(value(r)))
	}}
}

func oneOf(texts ...string) encoder {
	return func(dst []byte, _ *Workload, r *Row, _ wire.Format) []byte {
		return append(dst, texts[r.hash%uint64(len(texts))]...)
	}
}

// limited is text for a varchar(16) column, which a BadLength row overflows.
func limited(text string) encoder {
	return func(dst []byte, _ *Workload, r *Row, _ wire.Format) []byte {
		if r.Kind == BadLength {
			return append(dst, "more-than-sixteen-characters"...)
		}
		return append(dst, text...)
	}
}

// bytea stores another encoder's binary form.
func bytea(inner encoder) encoder {
	return func(dst []byte, w *Workload, r *Row, f wire.Format) []byte {
		start := len(dst)
		dst = inner(dst, w, r, wire.Binary)
		if f == wire.Binary {
			return dst
		}
		end := len(dst)
		dst = hex.AppendEncode(append(dst, `\x`...), dst[start:end])
		return append(dst[:start], dst[end:]...)
	}
}

func encodeWorkflow(dst []byte, w *Workload, r *Row, f wire.Format) []byte {
	var id [16]byte
	high := mix(mix(^w.Seed) + uint64(r.Workflow))
	binary.BigEndian.PutUint64(id[:], high)
	binary.BigEndian.PutUint64(id[8:], mix(high))
	if f == wire.Binary {
		return append(dst, id[:]...)
	}
	start := 0
	for _, end := range [...]int{4, 6, 8, 10} {
		dst, start = append(hex.AppendEncode(dst, id[start:end]), '-'), end
	}
	return hex.AppendEncode(dst, id[start:])
}

func encodeJSONB(dst []byte, w *Workload, r *Row, f wire.Format) []byte {
	if f == wire.Binary {
		dst = append(dst, 1) // the format's version
	}
	return encodePayload(dst, w, r, f)
}

// encodePayload writes JSON with the key order and spacing that jsonb prints.
// Sizes spread a quarter to either side of the mean.
func encodePayload(dst []byte, w *Workload, r *Row, _ wire.Format) []byte {
	const overhead = 50
	size := w.Payload
	if r.Large {
		size = w.LargePayload
	}
	size = max(0, size*3/4+int(draw(r.hash, drawSize)%uint64(size/2+1))-overhead)
	dst = append(dst, `{"data": "`...)
	dst = append(dst, w.filler[r.hash%fillerSpread:][:size]...)
	dst = append(dst, `", "step": `...)
	if r.Kind == BadText {
		dst = append(dst, 'x')
	}
	dst = strconv.AppendInt(dst, int64(r.Token.Index()), 10)
	dst = append(dst, ", "+tokenLabel...)
	return append(strconv.AppendUint(dst, uint64(r.Token), 10), '}')
}

// encodeAmount writes a numeric with four digits on each side of the point.
func encodeAmount(dst []byte, _ *Workload, r *Row, f wire.Format) []byte {
	whole, fraction := 1000+r.hash%9000, 1000+(r.hash>>32)%9000
	if f == wire.Text {
		return strconv.AppendUint(append(strconv.AppendUint(dst, whole, 10), '.'), fraction, 10)
	}
	dst = append(dst, 0, 2, 0, 0, 0, 0, 0, 4) // two groups of digits, weight 0, positive, scale 4
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(dst, uint16(whole)), uint16(fraction))
}

// encodeTags writes a text array of two elements.
func encodeTags(dst []byte, w *Workload, r *Row, f wire.Format) []byte {
	text := w.filler[r.hash%fillerSpread:]
	first, second := text[:6], text[6:14]
	if f == wire.Text {
		dst = append(append(append(dst, '{'), first...), ',')
		return append(append(dst, second...), '}')
	}
	for _, word := range [...]uint32{1, 0, pgtype.TextOID, 2, 1} { // dimensions, no NULL, type, length, lower bound
		dst = binary.BigEndian.AppendUint32(dst, word)
	}
	return wire.AppendValue(wire.AppendValue(dst, first), second)
}

func encodeTime(dst []byte, _ *Workload, r *Row, f wire.Format) []byte {
	const postgresEpoch = 946_684_800
	seconds := int64(r.hash % 1_000_000_000)
	if f == wire.Text {
		return time.Unix(postgresEpoch+seconds, 0).UTC().AppendFormat(dst, time.RFC3339)
	}
	return binary.BigEndian.AppendUint64(dst, uint64(seconds*1_000_000))
}
