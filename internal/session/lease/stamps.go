package lease

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// A backend also reads schemas, functions and types when it first uses them. That is harmless if none has changed, even
// for a moment. A row that outlasts its change has another xmin. One that has come and gone can have run code only by way of a
// function, a relation, a cast, an operator or a domain's checks, and each of those shows. See journal/first-uses.md.

// stamped are the catalogs whose reads Stamps can explain, in the order of its columns.
var stamped = [...]int{pgNamespace, pgProc, pgType}

// A backend forgets all its lists of namesakes when any function changes. So it is asked for a name that nobody else asks for.
const (
	namesakesIndex = 2691
	askSQL         = "pg_catalog.to_regproc('pg_catalog.pgcarpool_has_no_such_function')"
)

// maxStamped is the size of a catalog from which its stamp would cost more than a refuted check.
const maxStamped = 16 << 20

// stampSQL is NULL unless it is wanted, and the catalog is small enough.
func stampSQL(wanted, catalog, rows string) string {
	return fmt.Sprintf("CASE WHEN %[1]s AND pg_catalog.int84le(pg_catalog.pg_relation_size('pg_catalog.%[2]s'::pg_catalog.regclass, 'main'), %[4]d) THEN "+
		"(SELECT COALESCE(pg_catalog.bit_xor(pg_catalog.hash_array_extended(ARRAY[xmin], oid::pg_catalog.int8)), '0') FROM pg_catalog.%[2]s WHERE %[3]s) END",
		wanted, catalog, rows, maxStamped)
}

// Stamp gives Stamps, and then true if no function has changed since the backend last ran it. It must follow Names.
var Stamp = Statement{14, "SELECT " + strings.Join([]string{
	stampSQL("true", "pg_namespace", "true"),
	stampSQL("$1", "pg_proc", "oid OPERATOR(pg_catalog.>=) '16384'::pg_catalog.oid"),
	stampSQL("$2", "pg_type", "pg_catalog.oideq(typrelid, '0') AND pg_catalog.oidne(typarray, '0')"), // the others change with a relation or one of these
	"pg_catalog.int8eq(" + scans(namesakesIndex) + ", CASE WHEN " + askSQL + " IS NULL THEN " + scans(namesakesIndex) + " END)",
}, ", ")}

// StampArgs compares a backend's Reads of all but relations. It returns the arguments of Stamp, or nil if that cannot explain the difference.
func StampArgs(before, after Reads) (args []string) {
	was, is := strings.Split(string(before), ","), strings.Split(string(after), ",")
	if before == "" || len(was) != len(is) {
		return nil
	}
	for _, oid := range stamped {
		i := othersBlocksAt + slices.Index(catalogs[ofRelations:], oid)
		args, is[i] = append(args, strconv.FormatBool(was[i] != is[i])), was[i]
	}
	if !slices.Equal(was, is) {
		return nil
	}
	return args[1:] // schemas are always stamped, since the node's own statements read them too
}

// Stamps has the latest stamp of each catalog that one backend has given.
type Stamps [len(stamped)]string

// Take takes the row of Stamp, and reports whether all that it was asked for is as before.
func (s *Stamps) Take(args, row []string) (same bool) {
	same = row[len(s)] == "t"
	for i := range s {
		if i == 0 || args[i-1] == "true" {
			same, s[i] = same && row[i] != "" && row[i] == s[i], row[i]
		}
	}
	return same
}
