package workload

import (
	"encoding/binary"
	"encoding/hex"
	"math"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// column is one value of an insert. Its binary form is the one that the server
// sends back, so the audit can compare bytes.
type column struct {
	name     string
	ddl      string
	bare     bool    // its literal has no quotes
	cast     string  // follows its literal
	nullable bool    // the column that a BadNull row leaves NULL
	nulls    float64 // the share of good rows that leave it NULL
	defaults bool    // its literal for NULL is DEFAULT
	zoned    bool    // the server's text for it depends on a setting, or is not what was sent
	stored   string  // SQL that gives what was sent, if that is not simply the column
	ofKey    bool    // rows with one key have one value, so an upsert need not set it
	salt     uint64  // sets its values apart from those of other columns of its type
	encoder  encoder
	bad      spoilt
}

type encoder func(dst []byte, w *Workload, r *Row, f wire.Format) []byte

func (c *column) null(r *Row) bool {
	return (c.nullable && r.Kind == BadNull) || (c.nulls > 0 && chance(c.hash(r), drawNull) < c.nulls && !c.isVictim(r))
}

// hash is the source of the column's value in a row.
func (c *column) hash(r *Row) uint64 {
	switch {
	case c.ofKey:
		return mix(mix(c.salt+uint64(r.Workflow)) + uint64(r.Seq))
	case c.salt != 0:
		return mix(r.hash + c.salt)
	}
	return r.hash
}

func (c *column) encode(dst []byte, w *Workload, r *Row, f wire.Format) []byte {
	if c.isVictim(r) {
		return append(dst, c.bad[r.Kind]...)
	}
	own := r.hash
	r.hash = c.hash(r)
	dst = c.encoder(dst, w, r, f)
	r.hash = own
	return dst
}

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
	case c.null(r) && c.defaults:
		return append(dst, "DEFAULT"...)
	case c.null(r):
		return append(dst, "NULL"...)
	case c.bare && (r.Kind != BadSyntax || !c.isVictim(r)):
		return c.encode(dst, w, r, wire.Text)
	}
	dst = c.encode(append(dst, '\''), w, r, wire.Text)
	return append(append(dst, '\''), c.cast...)
}

// The columns of the reference row.
var (
	workflowColumn = column{name: "workflow_id", ddl: "uuid NOT NULL", cast: "::uuid", encoder: encodeWorkflow}
	lastingColumn  = column{name: "workflow_id", ddl: "uuid NOT NULL", cast: "::uuid", encoder: encodeLastingWorkflow}
	seqColumn      = integerColumn("seq", "int NOT NULL CHECK (seq >= 0)", 4, func(r *Row) int64 {
		if r.Kind == BadCheck {
			return -int64(r.Seq)
		}
		return int64(r.Seq)
	})
	eventColumn = column{name: "event_type", ddl: "text NOT NULL", nullable: true,
		encoder: oneOf("WorkflowTaskScheduled", "WorkflowTaskCompleted", "ActivityStarted", "ActivityCompleted", "TimerFired")}
	payloadColumn = column{name: "payload", ddl: "jsonb NOT NULL", cast: "::jsonb", encoder: encodeJSONB}
)

func integerColumn(name, ddl string, width int, value func(*Row) int64) column {
	return column{name: name, ddl: ddl, bare: true, encoder: func(dst []byte, _ *Workload, r *Row, f wire.Format) []byte {
		switch {
		case f == wire.Text:
			return strconv.AppendInt(dst, value(r), 10)
		case width == 2:
			return binary.BigEndian.AppendUint16(dst, uint16(value(r)))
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

// lifetime is the number of rows, of all workflows together, after which one ends and a new one takes its rank.
// Counting in rows gives a slow run the same live keys as a fast one.
const lifetime = 1 << 21

func encodeWorkflow(dst []byte, w *Workload, r *Row, f wire.Format) []byte {
	if w.Uniform {
		return encodeLastingWorkflow(dst, w, r, f)
	}
	rank := mix(mix(^w.Seed) + uint64(r.Workflow))
	return appendUUID(dst, mix(rank+(rank%lifetime+uint64(r.Seq))/lifetime), f)
}

// encodeLastingWorkflow writes the ID of a workflow that never ends, as parents and counters need.
func encodeLastingWorkflow(dst []byte, w *Workload, r *Row, f wire.Format) []byte {
	return appendUUID(dst, mix(mix(^w.Seed)+uint64(r.Workflow)), f)
}

func encodeUUID(dst []byte, _ *Workload, r *Row, f wire.Format) []byte {
	return appendUUID(dst, r.hash, f)
}

func appendUUID(dst []byte, high uint64, f wire.Format) []byte {
	var id [16]byte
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
func encodePayload(dst []byte, w *Workload, r *Row, _ wire.Format) []byte {
	const overhead = 50
	size := max(0, w.payloadSize(r)-overhead)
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

// longestTail is the most bytes that the tail of sizes adds to a payload.
const longestTail = 48 << 10

// payloadSize follows Pareto's law with an index of 2. Large and uniform rows spread a quarter to either side of their mean.
func (w *Workload) payloadSize(r *Row) int {
	mean := w.Payload
	switch {
	case r.small:
		return 0
	case r.Large:
		mean = w.LargePayload
	case !w.Uniform: // a square root is exact on every machine, and a power is not
		return int(min(float64(mean)/2/math.Sqrt(chance(r.hash, drawSize)), float64(2*mean+longestTail)))
	}
	return mean*3/4 + int(draw(r.hash, drawSize)%uint64(mean/2+1))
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

func encodeNote(dst []byte, w *Workload, r *Row, _ wire.Format) []byte {
	return append(dst, w.filler[r.hash%fillerSpread:][:4+(r.hash>>32)%37]...)
}

func encodeFlag(dst []byte, _ *Workload, r *Row, f wire.Format) []byte {
	if f == wire.Text {
		return append(dst, "ft"[r.hash%2])
	}
	return append(dst, byte(r.hash%2))
}

func encodeScore(dst []byte, _ *Workload, r *Row, f wire.Format) []byte {
	return appendFloat(dst, float64(r.hash%100_000)/8, f)
}

func appendFloat(dst []byte, value float64, f wire.Format) []byte {
	if f == wire.Text {
		return strconv.AppendFloat(dst, value, 'f', -1, 64)
	}
	return binary.BigEndian.AppendUint64(dst, math.Float64bits(value))
}

func encodeTime(dst []byte, _ *Workload, r *Row, f wire.Format) []byte {
	return appendTime(dst, int64(r.hash%1_000_000_000), f)
}

// appendTime appends the time that lies some seconds after PostgreSQL's epoch.
func appendTime(dst []byte, seconds int64, f wire.Format) []byte {
	if f == wire.Text {
		return time.Unix(postgresEpoch+seconds, 0).UTC().AppendFormat(dst, time.RFC3339)
	}
	return binary.BigEndian.AppendUint64(dst, uint64(seconds*1_000_000))
}
