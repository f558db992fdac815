package flush

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
	"github.com/pgcarpool/pgcarpool/internal/merge/value"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// BaseZone is the TimeZone that a Backend must have been given.
const BaseZone = "UTC"

// zone returns the TimeZone under which the server must see the row.
func (r *Row) zone() string {
	if !r.zoned || isUTC(r.Zone) {
		return BaseZone
	}
	return r.Zone
}

func isUTC(zone string) bool { return zone == BaseZone || zone == "Etc/UTC" }

// clock is what a flush knows of the server's time. The proxy has no clock or zone data of its own for rows.
type clock struct {
	now     int64 // the transaction's start, in the server's microseconds
	current string
	zones   []zone
}

// zone holds a TimeZone's offset at the transaction's start, and from the next whole second on.
type zone struct {
	name          string
	offset, later int64
}

// enter makes a TimeZone the transaction's.
func (p *program) enter(zone string) {
	if p.clock.current != zone {
		p.clock.current = zone
		p.set("TimeZone", orLogins(zone))
	}
}

// orLogins returns a setting's value as set_config takes it, where NULL stands for the login's.
func orLogins(value string) []byte {
	if value == "" {
		return nil
	}
	return []byte(value)
}

// clockStatement enters each zone in turn, and returns the time with its offsets there.
var clockStatement = Statement{
	SQL: `SELECT pg_catalog.now(), CASE WHEN pg_catalog.set_config('TimeZone', zone, true) IS NOT NULL THEN pg_catalog.date_part('timezone', pg_catalog.now()) END,
  pg_catalog.date_part('timezone', pg_catalog.now() OPERATOR(pg_catalog.+) '00:00:01'::pg_catalog.interval)
FROM (SELECT pg_catalog.unnest($1) AS zone OFFSET 0) AS zones`,
	Params: []uint32{pgtype.TextArrayOID},
}

// readClock queues a step for the zones in which the proxy must write a row's time, if there are any.
func (p *program) readClock() {
	c := &p.clock
	c.zones = c.zones[:0]
	for _, r := range p.rows {
		local := r.Form.localTime && r.answeredHere() || r.encoding == Copy && r.Form.Shape.Plan.Copy.Local
		if local && !isUTC(r.Zone) && c.find(r.Zone) == nil {
			c.zones = append(c.zones, zone{name: r.Zone})
		}
	}
	if len(c.zones) == 0 {
		return
	}
	names, mark := value.BeginArray(nil, pgtype.TextOID)
	for _, z := range c.zones {
		names = wire.AppendValue(names, orLogins(z.name))
	}
	c.current = c.zones[len(c.zones)-1].name
	p.query(&clockStatement, step{onRow: readZone}, value.EndArray(names, mark, len(c.zones))[4:])
}

func readZone(p *program, _ *step) error {
	v := p.values
	if len(v) != 3 || len(v[1]) != 8 || len(v[2]) != 8 || p.returned > len(p.clock.zones) {
		return errMismatch
	}
	seconds := func(v []byte) int64 { return int64(math.Float64frombits(binary.BigEndian.Uint64(v))) }
	z := &p.clock.zones[p.returned-1]
	z.offset, z.later = seconds(v[1]), seconds(v[2])
	return nil
}

func (c *clock) find(name string) *zone {
	for i := range c.zones {
		if c.zones[i].name == name {
			return &c.zones[i]
		}
	}
	return nil
}

// read takes the value of now().
func (c *clock) read(v []byte) error {
	if len(v) != 8 {
		return errMismatch
	}
	c.now = int64(binary.BigEndian.Uint64(v))
	return nil
}

const (
	second = int64(time.Second / time.Microsecond)
	// serverEpoch is 2000-01-01 in Unix microseconds.
	serverEpoch = 946684800 * second
)

// offsetAt returns a zone's seconds east of UTC at a time within a second of now.
func (c *clock) offsetAt(name string, at int64) int64 {
	switch z := c.find(name); {
	case z == nil:
		return 0
	case at/second == c.now/second:
		return z.offset
	default:
		return z.later
	}
}

// timeOf returns the value that a column has which takes a row's time.
func (c *clock) timeOf(r *Row, column plan.Known) int64 {
	at := c.now + int64(r.tick())
	if column.Type == pgtype.TimestampOID {
		at += c.offsetAt(r.Zone, at) * second
	}
	if column.Precision >= 0 && column.Precision < 6 {
		unit := int64(math.Pow10(6 - int(column.Precision)))
		at = (at + unit/2) / unit * unit
	}
	return at
}

// appendText writes a row's time as DateStyle ISO does.
func (c *clock) appendText(dst []byte, r *Row, column plan.Known) []byte {
	const layout = value.TimestampLayout
	at := c.timeOf(r, column)
	if column.Type == pgtype.TimestampOID {
		return time.UnixMicro(serverEpoch+at).UTC().AppendFormat(dst, layout)
	}
	offset := c.offsetAt(r.Zone, at)
	dst = time.UnixMicro(serverEpoch+at+offset*second).UTC().AppendFormat(dst, layout)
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
