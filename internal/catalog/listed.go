package catalog

import (
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
)

// A plan holds its constants, and the server ends no plan when the catalog comes to give one another value. Such a constant is
// a name in a string, as of a role, or the result of a call that takes such a name, as a text search does. So a plan is kept for
// others only if it uses no built-in type but those listed here, and no built-in function with another in its signature.
// Sessions, convoys and flushes all go by this. See journal/no-plan-outlives-a-change.md.

// selfContained are the listed types beside those that are Timeless or times. Each line has types with their arrays.
var selfContained = []uint32{
	pgtype.BoolArrayOID, pgtype.Int2ArrayOID, pgtype.NumericArrayOID, pgtype.Float4ArrayOID, pgtype.Float8ArrayOID, pgtype.VarcharArrayOID,
	pgtype.BPCharArrayOID, pgtype.NameArrayOID, pgtype.ByteaArrayOID, pgtype.JSONArrayOID, pgtype.JSONBArrayOID, pgtype.InetArrayOID,
	pgtype.CIDRArrayOID, pgtype.IntervalArrayOID,
	18, 1002, 1560, 1561, 1562, 1563, 790, 791, 829, 1040, 774, 775, // "char", bit, varbit, money, macaddr and macaddr8
	142, 143, 4072, 4073, 3614, 3643, 3615, 3645, // xml, jsonpath, tsvector and tsquery
	600, 1017, 601, 1018, 602, 1019, 603, 1020, 604, 1027, 628, 629, 718, 719, // the geometric ones
	3904, 3905, 3906, 3907, 3926, 3927, 4451, 6150, 4532, 6151, 4536, 6157, // ranges and multiranges of numbers
	26, 1028, 27, 1010, 28, 1011, 29, 1012, 5069, 271, 22, 1006, 30, 1013, // oid, tid, xid, cid, xid8, int2vector and oidvector
	3220, 3221, 2970, 2949, 5038, 5039, 1790, 2201, // pg_lsn, txid_snapshot, pg_snapshot and refcursor
	0, 705, 2249, 2287, 2275, 1263, 2278, 2279, 2281, 3310, // none, unknown, record, cstring, void, trigger, internal and tsm_handler
	2276, 2277, 2283, 2776, 3500, 3831, 4537, 4538, 5077, 5078, 5079, 5080, // the polymorphic ones, whose arguments count by themselves
}

// IsUnlisted reports whether a type is built in, and its values are not known to mean the same whatever the catalog says.
func IsUnlisted(oid uint32) bool {
	return oid < FirstUserOID && !Timeless(oid) && !IsTime(oid) && !slices.Contains(selfContained, oid)
}

// drawing are the functions that take a sequence's name. Each user of plans follows those as it does tables.
var drawing = []string{"nextval", "currval", "setval"}

// IsUnlistedCall reports the same of a function, by the types of its arguments and result.
func IsUnlistedCall(name string, builtIn bool, types ...uint32) bool {
	return slices.ContainsFunc(types, IsUnlisted) && (!builtIn || !slices.Contains(drawing, name))
}

// IsUnlisted is IsUnlistedCall for f.
func (f *Function) IsUnlisted() bool {
	return IsUnlisted(f.Result) || IsUnlistedCall(f.Name, f.BuiltIn, f.Types...)
}
