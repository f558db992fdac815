package workload

import (
	"encoding/binary"
	"math"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// drawnColumns has each type and rule about as often as schemas do.
var drawnColumns = slices.Concat(ordinaryColumns, ordinaryColumns, []column{
	integerColumn("priority", "smallint", 2, func(r *Row) int64 { return int64(r.hash % 10) }).spoiltBy(spoilt{BadRange: "40000"}),
	integerColumn("size", "int CHECK ({column} >= 0)", 4, func(r *Row) int64 { return int64(r.hash >> 44) }).spoiltBy(spoilt{BadRule: "-1"}),
	{name: "level", ddl: "varchar(255) CHECK ({column} IN ('debug', 'info', 'error'))", encoder: oneOf("debug", "info", "error"), bad: spoilt{BadRule: "INFO"}},
	{name: "title", ddl: "varchar(255)", encoder: encodeNote},
	{name: "currency", ddl: "char(3)", encoder: oneOf("EUR", "USD", "JPY")},
	{name: "address", ddl: "inet", cast: "::inet", encoder: encodeAddress, bad: spoilt{BadSyntax: "10.0.0.1, 10.0.0.2"}},
	{name: "elapsed", ddl: "interval", cast: "::interval", zoned: true, encoder: clock(8), bad: spoilt{BadTime: "NaN seconds"}},
	{name: "opens", ddl: "time", cast: "::time", encoder: clock(0), bad: spoilt{BadField: "25:00:00"}},
	{name: "day", ddl: "date", cast: "::date", encoder: encodeDate, bad: spoilt{BadTime: "None", BadField: "0000-00-00"}},
	{name: "seen_at", ddl: "timestamp(6)", cast: "::timestamp", zoned: true, encoder: encodeTime, bad: spoilt{BadField: "2027-01-08 10:61:00"}},
	{name: "steps", ddl: "int[]", cast: "::int[]", encoder: encodeSteps, bad: spoilt{BadSyntax: "{1,undefined}"}},
	{name: "place", ddl: "point", cast: "::point", encoder: encodePlace, bad: spoilt{BadSyntax: "(1,)"}},
	{name: "local_at", ddl: "timestamptz", cast: "::timestamptz", zoned: true, encoder: instant(true, "2006-01-02 15:04:05.999999"), bad: spoiltTime},
	{name: "sent_at", ddl: "timestamptz", cast: "::timestamptz", zoned: true, encoder: instant(true, "2006-01-02 15:04:05.999999-07:00"), bad: spoiltTime},
	{name: "noted_at", ddl: "timestamp(3)", cast: "::timestamp", zoned: true, encoder: instant(false, "2006-01-02T15:04:05.000Z")},
	{name: "ratio", ddl: "real", bare: true, encoder: encodeRatio, bad: spoilt{BadSyntax: "null"}},
	{name: "price", ddl: "numeric", bare: true, encoder: encodeAmount, bad: spoilt{BadSyntax: "1,50"}},
	{name: "attributes", ddl: "jsonb", cast: "::jsonb", encoder: encodeAttributes, bad: spoilt{BadSyntax: "[object Object]"}},
	{name: "refs", ddl: "uuid[]", cast: "::uuid[]", encoder: encodeRefs, bad: spoilt{BadSyntax: "{undefined}"}},
	{name: "during", ddl: "tstzrange", cast: "::tstzrange", zoned: true, encoder: encodeSince},
	{name: "slug", ddl: `text COLLATE "C"`, encoder: encodeNote},
})

func encodeAddress(dst []byte, _ *Workload, r *Row, f wire.Format) []byte {
	address := [4]byte{10, byte(r.hash), byte(r.hash >> 8), byte(r.hash >> 16)}
	if f == wire.Text {
		return netip.AddrFrom4(address).AppendTo(dst)
	}
	return append(append(dst, 2, 32, 0, 4), address[:]...) // IPv4, its prefix, no network, its length
}

// clock writes a time of day, and in binary so many zero bytes after it: an interval has 8 for its days and months.
func clock(padding int) encoder {
	return func(dst []byte, _ *Workload, r *Row, f wire.Format) []byte {
		seconds := int64(r.hash % secondsInDay)
		if f == wire.Text {
			return time.Unix(seconds, 0).UTC().AppendFormat(dst, time.TimeOnly)
		}
		return append(binary.BigEndian.AppendUint64(dst, uint64(seconds*1e6)), make([]byte, padding)...)
	}
}

const secondsInDay = 24 * 60 * 60

func encodeDate(dst []byte, _ *Workload, r *Row, f wire.Format) []byte {
	days := int64(r.hash % 10_000)
	if f == wire.Text {
		return time.Unix(postgresEpoch+days*secondsInDay, 0).UTC().AppendFormat(dst, time.DateOnly)
	}
	return binary.BigEndian.AppendUint32(dst, uint32(days))
}

// encodeSteps writes an integer array of one element.
func encodeSteps(dst []byte, _ *Workload, r *Row, f wire.Format) []byte {
	if f == wire.Text {
		return append(strconv.AppendUint(append(dst, '{'), r.hash%1000, 10), '}')
	}
	for _, word := range [...]uint32{1, 0, pgtype.Int4OID, 1, 1, 4, uint32(r.hash % 1000)} { // see encodeTags
		dst = binary.BigEndian.AppendUint32(dst, word)
	}
	return dst
}

func encodePlace(dst []byte, _ *Workload, r *Row, f wire.Format) []byte {
	x, y := float64(r.hash%1440)/8, float64(r.hash>>32%720)/8
	if f == wire.Binary {
		return appendFloat(appendFloat(dst, x, f), y, f)
	}
	return append(appendFloat(append(appendFloat(append(dst, '('), x, f), ','), y, f), ')')
}

func encodeEmail(dst []byte, _ *Workload, r *Row, _ wire.Format) []byte {
	return append(strconv.AppendUint(append(dst, 'U'), r.hash, 36), "@example.com"...)
}

// instant writes a time with milliseconds. As text it is in UTC, or else in its client's zone, which the layout may leave unsaid.
func instant(local bool, layout string) encoder {
	return func(dst []byte, w *Workload, r *Row, f wire.Format) []byte {
		const from = 800_000_000_000 // in 2025, since when no zone of the clients has moved
		milliseconds := from + int64(r.hash%50_000_000_000)
		if f == wire.Binary {
			return binary.BigEndian.AppendUint64(dst, uint64(milliseconds*1000))
		}
		t := time.UnixMilli(postgresEpoch*1000 + milliseconds).UTC()
		if w.Uniform { // its clients have the server's zone
			return t.AppendFormat(dst, time.RFC3339Nano)
		} else if local {
			t = t.In(time.FixedZone("", int(w.zone(r.Token.Client()).offset.Seconds())))
		}
		return t.AppendFormat(dst, layout)
	}
}

func encodeRatio(dst []byte, _ *Workload, r *Row, f wire.Format) []byte {
	value := float32(r.hash%1000) / 8
	if f == wire.Text {
		return appendFloat(dst, float64(value), f)
	}
	return binary.BigEndian.AppendUint32(dst, math.Float32bits(value))
}

func encodeAttributes(dst []byte, _ *Workload, r *Row, f wire.Format) []byte {
	if f == wire.Binary {
		dst = append(dst, 1) // see encodeJSONB
	}
	return append(strconv.AppendUint(append(dst, `{"try": `...), r.hash%9, 10), `, "tags": ["a", "b"]}`...)
}

// encodeRefs writes an array of one UUID.
func encodeRefs(dst []byte, _ *Workload, r *Row, f wire.Format) []byte {
	if f == wire.Text {
		return append(appendUUID(append(dst, '{'), r.hash, f), '}')
	}
	for _, word := range [...]uint32{1, 0, pgtype.UUIDOID, 1, 1, 16} { // see encodeTags
		dst = binary.BigEndian.AppendUint32(dst, word)
	}
	return appendUUID(dst, r.hash, f)
}

// encodeSince writes a range of times that has no end.
func encodeSince(dst []byte, w *Workload, r *Row, f wire.Format) []byte {
	if f == wire.Text {
		return append(encodeTime(append(dst, '['), w, r, f), ",)"...)
	}
	const includesStart, endless = 0x02, 0x10
	return encodeTime(append(dst, includesStart|endless, 0, 0, 0, 8), w, r, f)
}
