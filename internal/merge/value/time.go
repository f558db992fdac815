package value

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

const (
	serverEpoch    = 946_684_800 // 2000-01-01, in Unix time
	secondsInDay   = 24 * 60 * 60
	maxOffsetHours = 15
	maxDecimals    = 9 // of a second
)

// appendTime reads YYYY-MM-DD[(T| )hh:mm:ss[.f][[ ](Z|±hh[[:]mm])]], which no DateStyle reads otherwise.
// A timestamptz needs the offset, and the other types ignore it.
func appendTime(dst, text []byte, oid uint32) ([]byte, bool) {
	r := timeReader{rest: text, ok: true}
	days := r.date()
	var micros, offset int64
	zoned := false
	if r.accept('T') || r.accept(' ') {
		micros = r.clock()
		if zoned = len(r.rest) > 0; zoned {
			offset = r.offset()
		}
	}
	ok := r.ok && len(r.rest) == 0
	switch oid {
	case pgtype.DateOID:
		return binary.BigEndian.AppendUint32(dst, uint32(days)), ok
	case pgtype.TimestamptzOID:
		micros, ok = micros-offset*1e6, ok && zoned
	}
	return binary.BigEndian.AppendUint64(dst, uint64(days*secondsInDay*1e6+micros)), ok
}

// timeReader reads the parts of a time. Whatever does not fit clears ok.
type timeReader struct {
	rest []byte
	ok   bool
}

func (r *timeReader) accept(c byte) bool {
	if len(r.rest) == 0 || r.rest[0] != c {
		return false
	}
	r.rest = r.rest[1:]
	return true
}

// number reads so many digits, and then the byte after unless that is zero.
func (r *timeReader) number(digits, least, most int, after byte) (n int) {
	if len(r.rest) < digits {
		r.ok = false
		return least
	}
	for _, c := range r.rest[:digits] {
		r.ok = r.ok && c-'0' <= 9
		n = n*10 + int(c-'0')
	}
	r.rest = r.rest[digits:]
	r.ok = r.ok && least <= n && n <= most && (after == 0 || r.accept(after))
	return n
}

func (r *timeReader) date() (days int64) {
	year, month, day := r.number(4, 1, 9999, '-'), r.number(2, 1, 12, '-'), r.number(2, 1, 31, 0)
	midnight := time.Date(year, time.Month(month), day, 0, 0, 0, 0, time.UTC)
	r.ok = r.ok && (day <= 28 || midnight.Day() == day)
	return (midnight.Unix() - serverEpoch) / secondsInDay
}

func (r *timeReader) clock() (micros int64) {
	hour, minute, second := r.number(2, 0, 23, ':'), r.number(2, 0, 59, ':'), r.number(2, 0, 59, 0)
	return int64((hour*60+minute)*60+second)*1e6 + r.fraction()
}

func (r *timeReader) fraction() (micros int64) {
	if r.accept('.') {
		digits, _ := cutDigits(r.rest)
		n := min(max(len(digits), 1), maxDecimals)
		// The server too reads the fraction as a float, and rounds that.
		micros = int64(math.RoundToEven(float64(r.number(n, 0, math.MaxInt32, 0)) / math.Pow10(n) * 1e6))
	}
	return micros
}

func (r *timeReader) offset() (seconds int64) {
	if r.accept(' '); r.accept('Z') {
		return 0
	}
	west := r.accept('-')
	r.ok = r.ok && (west || r.accept('+'))
	minutes := 60 * r.number(2, 0, maxOffsetHours, 0)
	if r.accept(':') || len(r.rest) > 0 {
		minutes += r.number(2, 0, 59, 0)
	}
	if west {
		minutes = -minutes
	}
	return int64(minutes) * 60
}

// RoughTime is the same for times in about one hour, and for equal values of any other type. It seldom is for others.
func (c Cell) RoughTime() uint64 {
	if c.Format == wire.Binary && len(c.Bytes) == 8 {
		return binary.BigEndian.Uint64(c.Bytes) >> 32
	} else if hour := len("2006-01-02 15"); len(c.Bytes) > hour && c.Bytes[hour] == ':' {
		return xxhash.Sum64(c.Bytes[:hour])
	}
	return xxhash.Sum64(c.Bytes)
}
