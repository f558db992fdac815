package lease

import (
	"github.com/pgcarpool/pgcarpool/internal/catalog"

	"fmt"
	"slices"
	"strconv"
	"strings"
)

// A backend also reads schemas, functions, types, operators and domains' checks when it first uses them. That is harmless if none has changed, even
// for a moment. A row that outlasts its change has another xmin. One that has come and gone can have run code only by way of a
// function, a relation, a cast, an operator or a domain, and each of those shows. See journal/first-uses.md.

// stamped are the catalogs whose reads Stamps can explain, in the order of its columns. That of the domains' checks follows.
var stamped = [...]int{pgNamespace, pgProc, pgType, pgOperator}

// A backend forgets all its lists of namesakes when any function, or operator, changes. So it is asked for names that nobody else asks for.
const (
	namesakesIndex, operatorNamesIndex = 2691, 2689

	askSQL          = "pg_catalog.to_regproc('pg_catalog.pgcarpool_has_no_such_function') IS NULL"
	askOperatorsSQL = "pg_catalog.to_regoper('pg_catalog.@#@#@') IS NULL"
)

// It forgets all domains' checks when any constraint changes. So it is asked for those of the built-in domains. A client may have
// read these again, but not all of them and another, if it has read those of only $4 domains.
const askDomainsSQL = `(SELECT pg_catalog.int8ge(pg_catalog.count(*), $4) FROM pg_catalog.pg_type
WHERE pg_catalog.int8gt($4, '0') AND oid OPERATOR(pg_catalog.>=) '12000'::pg_catalog.oid AND oid OPERATOR(pg_catalog.<) '16384'::pg_catalog.oid
AND CASE WHEN pg_catalog.chareq(typtype, 'd') THEN pg_catalog.domain_in(NULL, oid, -1) IS NULL END)`

// A commit is visible before other backends are told of it, but keeps its locks until they are. So unless a dropped
// function, operator or constraint is still locked, the backend has heard of all that its snapshot shows.
var heardSQL = fmt.Sprintf(`CASE WHEN NOT EXISTS (SELECT FROM pg_catalog.pg_lock_status() WHERE ($1 OR $2 OR $3 OR pg_catalog.int8gt($4, '0'))
AND classid OPERATOR(pg_catalog.=) ANY ('{%d,%d,%d}'::pg_catalog.oid[]) AND pg_catalog.texteq(mode, 'AccessExclusiveLock')) THEN %s IS NULL END`,
	pgProc, pgOperator, pgConstraint, catalog.HearSQL)

// maxStamped is the size of a catalog from which its stamp would cost more than a refuted check.
const maxStamped = 16 << 20

// stampSQL is NULL unless it is wanted, and the catalog is small enough.
func stampSQL(wanted, table, rows string) string {
	return fmt.Sprintf("CASE WHEN %[1]s AND pg_catalog.int84le(pg_catalog.pg_relation_size('pg_catalog.%[2]s'::pg_catalog.regclass, 'main'), %[4]d) THEN "+
		"(SELECT COALESCE(pg_catalog.bit_xor(pg_catalog.hash_array_extended(ARRAY[xmin], oid::pg_catalog.int8)), '0') FROM pg_catalog.%[2]s WHERE %[3]s) END",
		wanted, table, rows, maxStamped)
}

// Stamp gives Stamps, and then true if no function, operator or check has come and gone since the backend last ran it.
var Stamp = Statement{14, "SELECT " + strings.Join([]string{
	stampSQL("true", "pg_namespace", "true"),
	stampSQL("$1", "pg_proc", "oid OPERATOR(pg_catalog.>=) '16384'::pg_catalog.oid"),
	stampSQL("$2", "pg_type", "pg_catalog.oideq(typrelid, '0') AND pg_catalog.oidne(typarray, '0')"), // the others change with a relation or one of these
	stampSQL("$3", "pg_operator", "oid OPERATOR(pg_catalog.>=) '16384'::pg_catalog.oid"),
	stampSQL("pg_catalog.int8gt($4, '0')", "pg_constraint", "pg_catalog.oidne(contypid, '0')"),
	"CASE WHEN " + heardSQL + " THEN LEAST(" + catalog.WithoutScan(namesakesIndex, askSQL) + ", " + catalog.WithoutScan(operatorNamesIndex, askOperatorsSQL) +
		", " + catalog.WithoutScan(domainChecksIndex, askDomainsSQL) + ") END", // AND would skip one
}, ", ")}

// FirstStampArgs are those of a Stamp ahead of a backend's first transaction, which is sure to read all but domains.
var FirstStampArgs = []string{"true", "true", "true", "0"}

// builtInDomains is how many of those witnesses there are.
const builtInDomains = 5

// WitnessesSQL takes types that the backend may be made to read. It gives how many of them it can name, and a query that reads their checks and runs none.
const WitnessesSQL = `SELECT pg_catalog.count(*), pg_catalog.concat('SELECT WHERE ',
pg_catalog.string_agg(pg_catalog.concat('NULL::', pg_catalog.format_type(oid, NULL), ' IS NULL AND '), ''), 'false')
FROM pg_catalog.pg_type WHERE oid OPERATOR(pg_catalog.=) ANY (%s) AND pg_catalog.has_schema_privilege(typnamespace, 'USAGE')`

// AsksForDomains reports whether these arguments of Stamp have any.
func AsksForDomains(args []string) bool { return args[len(args)-1] != "0" }

// NeedsWitnesses reports whether these arguments of Stamp have more domains than the built-in ones can explain.
func NeedsWitnesses(args []string) bool {
	domains, _ := strconv.Atoi(args[len(args)-1])
	return domains > builtInDomains
}

// StampArgs compares a backend's Reads of all but relations. It returns the arguments of Stamp, or nil if that cannot explain the difference.
// The backend may have just been made to read some witnesses, by their names. After a change of a constraint each would have cost a read too.
func StampArgs(before, after Reads, witnesses int) (args []string) {
	was, is := strings.Split(string(before), ","), strings.Split(string(after), ",")
	if before == "" || len(was) != len(is) {
		return nil
	}
	explain := func(i int) (rise int) {
		from, _ := strconv.Atoi(was[i])
		to, _ := strconv.Atoi(is[i])
		is[i] = was[i]
		return to - from
	}
	for _, oid := range stamped {
		args = append(args, strconv.FormatBool(explain(othersBlocksAt+slices.Index(catalogs[ofRelations:], oid)) != 0))
	}
	// A domain without a check of its own can come and go unseen, and run those of another. But it is found only by its name.
	domains, checks, named := explain(domainsAt), explain(checksAt), explain(namedTypesAt)
	if !slices.Equal(was, is) || domains < 0 || witnesses == 0 && named != 0 && domains > min(checks, 1) {
		return nil
	}
	domains = max(domains-witnesses, min(domains, 1))
	return append(args[1:], strconv.Itoa(domains)) // schemas are always stamped, since the node's own statements read them too
}

// Stamps has the latest stamp of each catalog that one backend has given.
type Stamps [len(stamped) + 1]string

// Take takes the row of Stamp, and reports whether all that it was asked for is as before.
func (s *Stamps) Take(args, row []string) (same bool) {
	same = row[len(s)] == "t"
	for i := range s {
		if i == 0 || args[i-1] != "false" && args[i-1] != "0" {
			same, s[i] = same && row[i] != "" && row[i] == s[i], row[i]
		}
	}
	return same
}
