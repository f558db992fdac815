// Package catalog reads from PostgreSQL the facts that decide whether an insert
// may merge. It runs as the client's role with the client's settings, and needs
// no right beyond reading the system catalogs.
package catalog

import (
	"crypto/sha256"
	_ "embed" // for the queries
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// Reasons why there are no facts to give.
var (
	ErrNoTable  = errors.New("the table does not exist")
	ErrChanging = errors.New("the table changed while it was being read")
	ErrEncoding = errors.New("the table's definition has characters beyond ASCII, and client_encoding is not UTF8")
)

//go:embed table.sql
var tableTemplate string

var tableSQL = expand(tableTemplate)

// expand fills in the parts that several queries share.
var expand = strings.NewReplacer(
	"{{version of r}}", asClient(VersionOfR), "{{index matters}}", indexMatters, "{{sequence}}", sequenceSQL, "{{casts}}", castsSQL,
	"{{decodable}}", decodableSQL, "{{unknown columns}}", unknownColumnsSQL, "{{extension of p}}", extensionSQL,
	"{{relation of name}}", asClient("to_regclass(name)::oid")+"::oid", "{{type of name}}", asClient("to_regtype(name)::oid")+"::oid",
	"{{planned}}", catalog.PlannedPattern, "{{casts its key}}", castsKeySQL,
	"{{printed}}", "(SELECT oid FROM named WHERE printed)", "{{schemas}}", asClient("current_schemas(true)")+"::name[]",
).Replace

// decodableSQL is true if a logical slot could read what this transaction writes. The list of slots would not tell:
// it lacks the standbys' own. From 19 on, making a slot raises the level, but never in a transaction that has written.
const decodableSQL = `(coalesce(pg_catalog.current_setting('effective_wal_level', true), pg_catalog.current_setting('wal_level'))
  OPERATOR(pg_catalog.<>) ALL ('{minimal,replica}'))`

// castsKeySQL is true for a row of pg_constraint called k unless each of its columns has the type of the parent's, or both are numbers or
// strings. Where two types have no operator, the server casts the value, and that from time to timetz reads the zone.
const castsKeySQL = `EXISTS (
  SELECT FROM ROWS FROM (pg_catalog.unnest(k.conkey), pg_catalog.unnest(k.confkey)) pair(child, parent)
  WHERE parent IS NOT NULL AND (
    SELECT pg_catalog.count(DISTINCT CASE WHEN typcategory IN ('N', 'S') THEN typcategory::text WHEN typtype = 'd' THEN typbasetype::text ELSE oid::text END) > 1
    FROM pg_catalog.pg_type WHERE oid = ANY (ARRAY[
      (SELECT atttypid FROM pg_catalog.pg_attribute WHERE attrelid = k.conrelid AND attnum = child),
      (SELECT atttypid FROM pg_catalog.pg_attribute WHERE attrelid = k.confrelid AND attnum = parent)])))`

// sequenceSQL gives a Sequence for a row of pg_sequence.
const sequenceSQL = `pg_catalog.json_build_object(
  'oid', seqrelid::int8, 'min', seqmin, 'max', seqmax, 'increment', seqincrement, 'cycles', seqcycle,
  'cache', seqcache,
  'drawable', pg_catalog.has_sequence_privilege(seqrelid, 'USAGE, UPDATE'),
  'readable', pg_catalog.has_sequence_privilege(seqrelid, 'USAGE, SELECT'))`

// castsSQL changes with the casts that are not built in. Creating one invalidates no table and no prepared statement.
const castsSQL = `ARRAY(SELECT xmin FROM pg_catalog.pg_cast WHERE oid OPERATOR(pg_catalog.>=) '16384' ORDER BY oid)::pg_catalog.text`

// Table is a table, with all its partitions, as one role sees it. Its lists are shared, and must not be changed in place.
type Table struct {
	reading *reading // keeps them shared

	alsoWritten, alsoRead []string // see Reach

	Fingerprint Fingerprint `json:"-"`
	Substance   Fingerprint `json:"-"` // of all but the catalog rows' part of the Version
	Version     string      // what ReadVersion gives for as long as these facts hold
	Recoveries  uint64      `json:"-"` // of the server, when they were read; after another, the Version may stand for other facts

	Major           int // the server's version
	OID             uint32
	Schema          string
	Name            string
	Partitioned     bool
	Scatters        bool // it is partitioned by more than ranges of time, so rows that come together may each have another partition
	PartitionColumn int  // the number of the first in its partition key, or zero
	Partition       bool
	HasChildren     bool     // by inheritance, or has had some lately
	OneSnapshot     bool     // transactions are REPEATABLE READ by default
	RowSecurity     bool     // policies apply to the role
	HasRowSecurity  bool     // they may apply to some role
	Deferred        bool     // a constraint is checked at the commit
	UnlistedKeys    bool     // a foreign key has a PERIOD or is a partition's own, and so is not among ForeignKeys
	Unlogged        bool     // it or one of its partitions is
	MeetsUnlogged   bool     // so is a table or sequence that a write here may use
	Decodable       bool     // logical decoding may read its rows
	Readable        bool     // the role sees all of its rows
	RunsQueries     bool     // the role may call query_to_xml, which hardened databases withhold
	ColumnGrants    bool     // some role has rights on single columns
	Members         []uint32 // the table and its partitions
	Nameable        bool     // the role may name it
	PartitionsSQL   []string // the newest few of those that the role may name
	Related         []uint32 // its sequences, the tables that it is a partition of, and the parents of its foreign keys with their partitions
	PolicyRoles     []Role   // that its policies name, if they apply
	Kin             []string // the other tables that its rows may be in, and from Prove those that its functions write; sorted, as name and as schema.name
	Extensions      []string // that have its access method, or the operator classes of its indexes and partition keys
	Casts           string   // see SameCasts

	// From Prove, if the statement runs code:
	Kept  []Kept `json:"-"`
	Setup string `json:"-"` // the other roles and search paths under which that may run

	Obstacles []string // why no insert may merge

	Columns     []Column
	Expressions []Expression
	Checks      []string // the conditions of its enforced CHECK constraints
	Keys        []Key
	Indexed     []int // the number of each index's first column. It is only a hint, and no part of Version or Fingerprint.
	MostIndexes int   // that the table or a partition has; such a hint too
	Triggers    []Trigger
	ForeignKeys []ForeignKey // those that are enforced and have no PERIOD

	Planned []Expression // see PlannedAsk. Each has its table's name as Place
}

// Fingerprint differs between two readings of a table if any fact does.
type Fingerprint [sha256.Size]byte

// Role is a role, and whether the client's role has its rights.
type Role struct {
	OID  uint32
	Held bool
}

// Column is a column of a table.
type Column struct {
	Name       string
	Number     int
	Type       uint32
	Modifier   int32
	TypeSQL    string // with the modifier
	Collation  uint32
	NotNull    bool
	Identity   string // pg_attribute.attidentity; empty unless it is an identity column
	Generated  bool
	Insertable bool       // by this role
	Referenced bool       // a change to it can fire a foreign key's action
	Sequences  []Sequence // that its default or identity draws from
}

// IdentityAlways is the Identity of a column that is GENERATED ALWAYS.
const IdentityAlways = "a"

// Sequence is a sequence with the role's rights on it.
type Sequence struct {
	OID      uint32
	Drawable bool  // nextval is allowed
	Readable bool  // currval and lastval are
	Cache    int64 // how many values a backend takes at a time

	Min, Max, Increment int64
	Cycles              bool
}

// Key is a unique or exclusion index of the table or of a partition.
type Key struct {
	Constraint string
	Columns    []string    // all that it reads, in its own order
	Plain      bool        // equal values in those columns are what it refuses in the whole table, and it can find them
	Exact      bool        // it is Plain, or would be without its condition
	Excludes   bool        // it is an exclusion constraint
	NullsMeet  bool        // it has NULLS NOT DISTINCT
	Computed   *Expression // all of its expressions, if it has any
}

// ForeignKey is a foreign key from the table.
type ForeignKey struct {
	Name             string
	Columns          []string
	Parent           uint32
	ParentSQL        string // for a FROM clause
	ParentColumns    []string
	ParentPartitions int  // at all levels
	ParentIndexes    int  // that each of those has from the parent
	Alike            bool // the columns on both sides have the same operators, and no cast that could read a setting
	Self             bool // the parent is this table, or in its partition tree
	Nameable         bool // the role may name the parent, and no policy applies to it there
	Readable         bool // and it sees all of the parent's rows
}

// ReadTable reads the table that name stands for.
func ReadTable(query Query, name sqltext.Name) (*Table, error) {
	return readTable(query, name.String())
}

// readTable also takes an OID, which needs no right on the table's schema.
func readTable(query Query, name string) (*Table, error) {
	text, err := query(tableSQL, name)
	if err != nil {
		return nil, fmt.Errorf("reading table %s: %w", name, err)
	}
	switch string(text) {
	case "":
		return nil, ErrChanging
	case "null":
		return nil, ErrNoTable
	}
	read, err := readingOf(text)
	if err != nil {
		return nil, err
	}
	t := new(read.Table)
	t.reading, t.Obstacles = read, slices.Clone(t.Obstacles)
	vetMajor(read.Major, t)
	if read.Timescale {
		t.Substance = t.Fingerprint // there are further facts
		return t, vetHypertable(query, t)
	}
	return t, nil
}

func decode(text []byte, into any) error {
	if !utf8.Valid(text) {
		return ErrEncoding
	}
	return json.Unmarshal(text, into)
}

// QualifiedName returns schema.name, unquoted, for users to read.
func (t *Table) QualifiedName() string { return t.Schema + "." + t.Name }

// Column returns the column of that name, or nil.
func (t *Table) Column(name string) *Column {
	if i := slices.IndexFunc(t.Columns, func(c Column) bool { return c.Name == name }); i >= 0 {
		return &t.Columns[i]
	}
	return nil
}

// Default returns the expression that gives c its default, or nil.
func (t *Table) Default(c *Column) *Expression {
	if i := slices.IndexFunc(t.Expressions, func(e Expression) bool { return e.Column == c.Number }); i >= 0 {
		return &t.Expressions[i]
	}
	return nil
}

// SamePolicies returns conditions that hold while the same policies apply to the role. Some
// servers, such as 16.4, keep a prepared statement's policies after a GRANT or REVOKE of a role.
func (t *Table) SamePolicies() (conditions []string) {
	for _, r := range t.PolicyRoles {
		conditions = append(conditions, fmt.Sprintf("pg_catalog.pg_has_role('%d'::pg_catalog.oid, 'USAGE') OPERATOR(pg_catalog.=) %t", r.OID, r.Held))
	}
	return conditions
}

// Context returns the value of VersionStartOfR.
func (t *Table) Context() string {
	return t.Version[:max(0, len(t.Version)-hex.EncodedLen(sha256.Size))]
}

// SameCasts returns a condition that holds until a cast is created or dropped.
func (t *Table) SameCasts() string {
	if t.Casts == "{}" { // which is cheaper to test
		return "NOT EXISTS (SELECT FROM pg_catalog.pg_cast WHERE oid OPERATOR(pg_catalog.>=) '16384')"
	}
	return castsSQL + " OPERATOR(pg_catalog.=) " + sqltext.QuoteLiteral(t.Casts)
}

// SameDecoding returns a condition that holds while Decodable does. After a transaction's rows, it speaks of those.
func (t *Table) SameDecoding() string {
	return fmt.Sprintf("%s OPERATOR(pg_catalog.=) %t", decodableSQL, t.Decodable)
}

// SameDefaults returns a condition that holds until a reload changes OneSnapshot, or a setting that is an obstacle. That outdates no plan on the server.
func (t *Table) SameDefaults() string {
	levels := "{read committed,read uncommitted}"
	if t.OneSnapshot {
		levels = "{repeatable read}"
	}
	return `pg_catalog.current_setting('default_transaction_isolation') OPERATOR(pg_catalog.=) ANY ('` + levels + `'::pg_catalog.text[])
  AND pg_catalog.current_setting('array_nulls')::pg_catalog.bool AND NOT pg_catalog.current_setting('transform_null_equals')::pg_catalog.bool`
}

// Relations lists every relation whose change could change the table's facts.
func (t *Table) Relations() []uint32 { return slices.Concat(t.Members, t.Related) }

// Reach names, in SQL, the other tables that a statement on t may write and read, as far as the role may name them.
func (t *Table) Reach() (written, read []string) {
	return slices.Concat(t.PartitionsSQL, t.alsoWritten), t.alsoRead
}

// addReach takes a table that a statement's functions or look-ups use.
func (t *Table) addReach(other *Table, written bool) {
	var own []string
	if other.Nameable {
		own = []string{sqltext.Name{Schema: other.Schema, Name: other.Name}.String()}
	}
	if written {
		t.alsoWritten = slices.Concat(t.alsoWritten, own, other.PartitionsSQL)
	} else {
		t.alsoRead = slices.Concat(t.alsoRead, own)
	}
}
