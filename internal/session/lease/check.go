package lease

import (
	"fmt"
	"strings"
)

// A backend cannot act on a definition that it has not read, and it counts its reads. While the counts stay the same, it
// has run nothing that it did not have before. See journal/the-check.md.
//
// The server zeroes a backend's counts when that goes idle, at most once a second, and may skip some. So each catalog is
// scanned once, which its own count of scans then shows until it is zeroed. And that moment is forced, ahead of a lease, so
// that it does not fall between a transaction and its check.
//
// These statements run under the client's search_path, so every name is qualified.

// Reads is a backend's counts, as one number. It is empty if they cannot be trusted.
type Reads string

// catalogs are those from which a backend takes what it runs.
var catalogs = []string{"pg_class", "pg_constraint", "pg_proc", "pg_type", "pg_cast", "pg_operator", "pg_namespace"}

// ofRelations is how many of them, from the first, a backend reads when it first uses a table.
const ofRelations = 2

// eachCatalog fills in a format for each of them.
func eachCatalog(format string) (texts []string) {
	for _, name := range catalogs {
		texts = append(texts, fmt.Sprintf(format, "pg_catalog."+name))
	}
	return texts
}

func sum(terms []string) string { return "(" + strings.Join(terms, " OPERATOR(pg_catalog.+) ") + ")" }

const loadedSQL = "pg_catalog.float8mul(pg_catalog.date_part('epoch', pg_catalog.pg_conf_load_time()), '1e6')::pg_catalog.int8"

var (
	scans  = eachCatalog("pg_catalog.pg_stat_get_xact_numscans('%s'::pg_catalog.regclass)")
	blocks = eachCatalog("pg_catalog.pg_stat_get_xact_blocks_fetched('%s'::pg_catalog.regclass)")

	readsSQL = countsSQL(blocks)
	// othersSQL leaves out the reads of relations and their constraints. A domain's are found by an index of their own.
	othersSQL = countsSQL(append([]string{"pg_catalog.pg_stat_get_xact_numscans('pg_catalog.pg_constraint_contypid_index'::pg_catalog.regclass)"}, blocks[ofRelations:]...))
)

// countsSQL returns an expression for Reads. A reload of the configuration counts too, since it may change the search path.
func countsSQL(terms []string) string {
	return "CASE WHEN pg_catalog.texteq(pg_catalog.current_setting('track_counts'), 'on') THEN " +
		sum([]string{"pg_catalog.int8shl(" + sum(scans) + ", 40)", sum(terms), loadedSQL}) + " END"
}

// rolesSQL is not zero if the backend has read of roles since its counts were zeroed. Asking for any membership makes it
// read what has changed. A plan outlasts the revoking of a role that let it into a schema.
const rolesSQL = `CASE WHEN pg_catalog.pg_has_role(3373::pg_catalog.oid, 'USAGE') IS NOT NULL THEN
pg_catalog.int8pl(pg_catalog.pg_stat_get_xact_blocks_fetched('pg_catalog.pg_authid'::pg_catalog.regclass),
pg_catalog.pg_stat_get_xact_numscans('pg_catalog.pg_auth_members_member_role_index'::pg_catalog.regclass)) END`

// SameRoles is the value in a row's RolesColumn unless some role may have changed.
const SameRoles = "0"

// The first columns of the rows of Check and Mark.
const (
	ReadsColumn = iota
	RolesColumn
	DrawsColumn // of a Check: the first of those of the sequences

	PathColumn   = DrawsColumn    // of a Mark: the search path that RESET gives
	OthersColumn = PathColumn + 1 // and the Reads of all but relations
)

// Statement is one that a backend keeps prepared.
type Statement struct {
	Number int // under Statements
	SQL    string
}

// Statements is how many there are.
const Statements = 13

// Forget makes a backend forget its sequences' values. It needs no Sync behind it, so that a failure stops what follows.
var Forget = []Statement{{8, "BEGIN ISOLATION LEVEL READ COMMITTED"}, {9, "DISCARD SEQUENCES"}, {10, "COMMIT"}}

// Begin is the commonest BEGIN.
var Begin = Statement{11, "BEGIN"}

// A mark begins the counts anew. It is Zero in one transaction, and then Unhindered and Mark in another.
var (
	Zero = Statement{0, "SELECT NULL, " + rolesSQL + ", pg_catalog.pg_stat_force_next_flush()"}

	// Unhindered sees that the scans wait for no lock, and are not compiled because the client has disabled their kind.
	Unhindered = Statement{1, "SELECT WHERE pg_catalog.concat(pg_catalog.set_config('jit', 'off', true), pg_catalog.set_config('lock_timeout', '10', true)) IS NULL"}

	Mark = Statement{2, "SELECT CASE WHEN pg_catalog.int4ne(pg_catalog.num_nulls(" + strings.Join(eachCatalog("(SELECT xmin FROM %s LIMIT 1)"), ", ") + "), 0) THEN NULL" +
		" WHEN pg_catalog.int84gt(LEAST(" + strings.Join(scans, ", ") + "), 0) THEN " + readsSQL + " END, " + rolesSQL +
		", pg_catalog.set_config('search_path', NULL, true), " + othersSQL}
)

// MaxSequences is the most that a Check reads.
const MaxSequences = 4

// Unreadable stands for the value of a sequence that was drawn from, if the role may not read it.
const Unreadable = "-"

// Checks has the check for each number of sequences. With any, it takes the expected Reads, and then each one's OID and
// the count of its page's reads so far. Its row goes on with lastval, and each one's new count and currval.
// A value is asked for only where the count shows a draw, since the server logs an error for any other.
var Checks = func() (checks [MaxSequences + 1]Statement) {
	checks[0] = Statement{3, "SELECT " + readsSQL + ", " + rolesSQL}
	var counts, drew, hidden, values []string
	for i := 1; i <= MaxSequences; i++ {
		oid := fmt.Sprintf("$%d::pg_catalog.oid", 2*i)
		drawn := fmt.Sprintf("pg_catalog.int8eq(reads, $1) AND pg_catalog.int8ne(count%d, $%d)", i, 2*i+1)
		readable := "pg_catalog.has_sequence_privilege(" + oid + ", 'USAGE, SELECT')"
		counts = append(counts, fmt.Sprintf("pg_catalog.pg_stat_get_xact_blocks_fetched(%s) count%d", oid, i))
		drew, hidden = append(drew, drawn), append(hidden, "CASE WHEN "+drawn+" THEN "+readable+" IS NOT TRUE END")
		values = append(values, fmt.Sprintf("count%d, CASE WHEN (%s) IS NOT TRUE THEN NULL WHEN %s THEN pg_catalog.currval(%s)::pg_catalog.text ELSE '%s' END",
			i, drawn, readable, oid, Unreadable))
		checks[i] = Statement{3 + i, "SELECT reads, " + rolesSQL + ", CASE WHEN " + strings.Join(hidden, " OR ") + " THEN NULL WHEN " + strings.Join(drew, " OR ") +
			" THEN pg_catalog.lastval() END, " + strings.Join(values, ", ") +
			" FROM (SELECT " + readsSQL + " reads, " + strings.Join(counts, ", ") + ", pg_catalog.set_config('lock_timeout', '1', true)) counts"}
	}
	return checks
}()
