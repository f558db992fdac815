package catalog

import (
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
)

var timeless = []uint32{
	pgtype.BoolOID, pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.NumericOID, pgtype.Float4OID, pgtype.Float8OID,
	pgtype.TextOID, pgtype.VarcharOID, pgtype.BPCharOID, pgtype.NameOID, pgtype.ByteaOID, pgtype.UUIDOID,
	pgtype.JSONOID, pgtype.JSONBOID, pgtype.InetOID, pgtype.CIDROID, pgtype.IntervalOID,
	pgtype.TextArrayOID, pgtype.Int4ArrayOID, pgtype.Int8ArrayOID, pgtype.UUIDArrayOID,
}

// Timeless reports whether a type is known to have nothing to do with the clock or the time zone.
func Timeless(oid uint32) bool { return slices.Contains(timeless, oid) }

var times = []uint32{
	pgtype.DateOID, pgtype.TimeOID, pgtype.TimetzOID, pgtype.TimestampOID, pgtype.TimestamptzOID,
	pgtype.DateArrayOID, pgtype.TimeArrayOID, pgtype.TimetzArrayOID, pgtype.TimestampArrayOID, pgtype.TimestamptzArrayOID,
	pgtype.DaterangeOID, pgtype.TsrangeOID, pgtype.TstzrangeOID, pgtype.DaterangeArrayOID, pgtype.TsrangeArrayOID, pgtype.TstzrangeArrayOID,
	pgtype.DatemultirangeOID, pgtype.TsmultirangeOID, pgtype.TstzmultirangeOID,
	pgtype.DatemultirangeArrayOID, pgtype.TsmultirangeArrayOID, pgtype.TstzmultirangeArrayOID,
}

// IsTime reports whether a type is a built-in date or time, or is made of one.
func IsTime(oid uint32) bool { return slices.Contains(times, oid) }
