package value

import (
	"encoding/binary"
	"regexp"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// The node has no zone data, since the server's could differ. It reads and writes a local time only far from any change of the
// clocks, by offsets that the server has given for each hour around it. No zone with a name changes twice within an hour.

const (
	hour = int64(time.Hour / time.Microsecond)
	// A Span is for so many hours, and its samples reach beyond them on both sides.
	spanHours, spanRim = 64 * 24, 3 * 24
	// SpanSamples is how many it is made of, an hour apart.
	SpanSamples = spanHours + 2*spanRim
)

// SpanID says which hours a Span is for.
type SpanID int64

func spanOf(micros int64) SpanID {
	const length = spanHours * hour
	if micros < 0 {
		return SpanID((micros+1)/length - 1)
	}
	return SpanID(micros / length)
}

// FirstSample returns the time of its first sample, in the server's microseconds.
func (id SpanID) FirstSample() int64 { return (int64(id)*spanHours - spanRim) * hour }

// Span is the times at which one zone's offset is certain.
type Span []steady

// steady is a range of instants, each of which has a local time that names no other.
type steady struct{ from, till, offset int64 }

// NewSpan takes the samples, in seconds east of UTC.
func NewSpan(id SpanID, samples []int64) (s Span) {
	least, most := slices.Min(samples), slices.Max(samples)
	if max(-least, most) > (maxOffsetHours+1)*3600 {
		return nil
	}
	margin := (most - least) * 1e6
	for first, i := 0, 1; i <= len(samples); i++ {
		if i == len(samples) || samples[i] != samples[first] {
			s = append(s, steady{id.FirstSample() + int64(first)*hour + margin, id.FirstSample() + int64(i-1)*hour - margin, samples[first]})
			first = i
		}
	}
	return s
}

// Spans gives what is known of zones. It must not block.
type Spans interface {
	Span(zone string, id SpanID) Span
}

// Zone is a client's TimeZone. Its zero value knows no offset.
type Zone struct {
	Name  string
	Spans Spans // or nil
}

// IsUTC reports whether its offset is always zero.
func (z Zone) IsUTC() bool { return z.Name == "UTC" || z.Name == "Etc/UTC" }

// From PostgreSQL 18 on, a zone's own abbreviation outranks the meaning that a word in a time has otherwise.
var letterOfATime = regexp.MustCompile(`(?i)(^|[^a-z])[tz]([^a-z]|$)`)

// Misleads reports whether the server may read a time's T or Z otherwise than Encode does.
func (z Zone) Misleads() bool { return letterOfATime.MatchString(z.Name) }

// offset returns the seconds east of UTC at an instant, or else at a local time.
func (z Zone) offset(micros int64, local bool) (seconds int64, ok bool) {
	if z.IsUTC() || z.Spans == nil {
		return 0, z.IsUTC()
	}
	for _, s := range z.Spans.Span(z.Name, spanOf(micros)) {
		at := micros
		if local {
			at -= s.offset * 1e6
		}
		if s.from < at && at < s.till {
			return s.offset, true
		}
	}
	return 0, false
}

// Read returns in binary, if it can, a timestamptz that Encode has left as text for want of an offset.
func (z Zone) Read(cell Cell, arena *[]byte) Cell {
	var room [8]byte
	local, ok := appendTime(room[:0], cell.Bytes, pgtype.TimestampOID)
	if !ok {
		return cell
	}
	offset, ok := z.offset(ReadInteger(local), true)
	if !ok {
		return cell
	}
	return keep(arena, binary.BigEndian.AppendUint64(*arena, uint64(ReadInteger(local)-offset*1e6)))
}

// LacksOffset reports whether a cell of a type is one for Read.
func (t *Type) LacksOffset(cell Cell) bool {
	return t.OID == pgtype.TimestamptzOID && cell.Bytes != nil && cell.Format == wire.Text
}

// AppendOffset writes so many seconds east of UTC as DateStyle ISO does.
func AppendOffset(dst []byte, offset int64) []byte {
	sign := byte('+')
	if offset < 0 {
		sign, offset = '-', -offset
	}
	hours := offset / 3600
	if dst = append(dst, sign); hours >= 100 {
		dst = append(dst, byte('0'+hours/100))
	}
	dst = append(dst, byte('0'+hours/10%10), byte('0'+hours%10))
	for rest, unit := offset%3600, int64(60); rest != 0; rest, unit = rest%unit, 1 {
		dst = append(dst, ':', byte('0'+rest/unit/10), byte('0'+rest/unit%10))
	}
	return dst
}
