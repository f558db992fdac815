package plan

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// Guards is a set of ways to keep a bad row out of a statement, so that it does
// not abort its batch. A row that one turns away is replayed alone, so a guard
// may be wrong in either direction. Each costs something for every row.
type Guards uint8

const (
	// GuardValues screens values in the proxy.
	GuardValues Guards = 1 << iota
	// GuardInput has the server test the texts that the proxy cannot read. It comes before the guards that read them.
	GuardInput
	// GuardChecks tests CHECK constraints and domains.
	GuardChecks
	// GuardBounds tests that some partition takes the row.
	GuardBounds
	// GuardKeys claims each key against other flushes, and then looks for a stored row that has it.
	GuardKeys
	// GuardParents looks for the rows that foreign keys point to.
	GuardParents
	// GuardUnique adds ON CONFLICT DO NOTHING. It costs twice as much as GuardKeys and rules out
	// a COPY, but needs no rights and no round trip, and knows every index and every writer.
	GuardUnique

	// GuardCount is the number of guards.
	GuardCount = iota
)

// A probe through a partitioned table locks every partition, which past this many costs more than it saves.
const maxProbedPartitions = 32

func (b *builder) buildGuards() {
	p := &b.plan
	p.Guards = GuardValues
	conditions := map[Guards][]string{GuardChecks: slices.Concat(b.checkConditions(b.Table.Checks...), b.domainConditions())}
	conditions[GuardInput] = b.inputConditions()
	if b.Bounds != "" {
		conditions[GuardBounds] = b.checkConditions(b.Bounds)
	}
	if p.Conflict == NoClause && len(b.Table.Keys) > 0 {
		p.Guards |= GuardUnique
		p.probes, p.onlyKey = b.keyProbes(), b.onlyKey()
		conditions[GuardKeys] = probeConditions(p.probes, AllKeys)
	}
	for _, key := range b.Table.ForeignKeys {
		exists, ok := b.parentCondition(key)
		if key.Self {
			// The key is checked after a statement's last row, when rows could be each other's parents.
			if p.Conflict == DoUpdate {
				b.note(refuse("Plain inserts can merge on this table.", "foreign key %s points back at the table", key.Name))
			}
			p.OwnOnly = true
		}
		if ok && key.ParentPartitions <= maxProbedPartitions {
			conditions[GuardParents] = append(conditions[GuardParents], b.unlessKnown(key, exists))
		}
	}
	p.conditions = map[Guards]string{}
	for guard, list := range conditions {
		if len(list) > 0 {
			p.Guards |= guard
			p.conditions[guard] = strings.Join(list, " AND ")
		}
	}
}

// isNew reports whether each row draws an ID or a UUID for one of a key's columns.
func (b *builder) isNew(key catalog.Key) bool {
	return slices.ContainsFunc(key.Columns, func(name string) bool {
		c := b.columns[name]
		return (c.drawn || c == b.uuidColumn()) && !c.changed
	})
}

// onlyKey returns a conflict target, if new rows are likely to repeat just one of the table's keys and the role may name that.
func (b *builder) onlyKey() string {
	keys := slices.DeleteFunc(slices.Clone(b.Table.Keys), b.isNew)
	if len(keys) == 0 || !keys[0].Plain || !b.Table.Readable ||
		slices.ContainsFunc(keys[1:], func(key catalog.Key) bool { return !slices.Equal(key.Columns, keys[0].Columns) }) { // partitions repeat it
		return ""
	}
	var names []string
	for _, name := range keys[0].Columns {
		names = append(names, sqltext.QuoteIdent(name))
	}
	return "(" + strings.Join(names, ", ") + ") "
}

// keyProbes returns tests that a row repeats no stored key. Drawn IDs are taken to be new.
//
// A key's last column is matched as a range, and sorted by. With sorting turned off, only the key's own
// index will then do, whereas the planner might take one on its first column alone for as good.
func (b *builder) keyProbes() (probes []probe) {
	if !b.Table.Readable || len(b.Table.Members) > maxProbedPartitions+1 {
		return nil
	}
	table := b.tableSQL()
	if !b.Table.Partitioned {
		table = "ONLY " + table
	}
	for _, key := range b.Table.Keys {
		if _, decided := b.slotsOf(key.Columns); !decided || !key.Plain || !b.arbitrates(key) {
			continue
		}
		last := len(key.Columns) - 1
		tests, ok := b.compare(key.Columns[:last], key.Columns[:last], "=")
		for _, operator := range []string{">=", "<="} {
			bound, bounded := b.compare(key.Columns[last:], key.Columns[last:], operator)
			tests, ok = append(tests, bound...), ok && bounded
		}
		order := " ORDER BY p." + sqltext.QuoteIdent(key.Columns[last]) + " LIMIT 1"
		if last == 0 || b.Table.Partitioned { // a range would prune no hash partition
			tests, ok = b.compare(key.Columns, key.Columns, "=")
			order = " LIMIT 1"
		}
		condition := fmt.Sprintf("(SELECT true FROM %s AS p WHERE %s%s) IS NULL", table, strings.Join(tests, " AND "), order)
		if ok {
			probes = append(probes, probe{key.Constraint, condition, b.keyOn(key.Columns)})
		}
	}
	return probes
}

// compare returns a test of each of p's columns against the row's own.
func (b *builder) compare(own, theirs []string, operator string) (tests []string, ok bool) {
	for i, name := range own {
		c, schema, stored := b.columns[name], "pg_catalog", "p."+sqltext.QuoteIdent(theirs[i])
		sql, ok := c.repeatable()
		if !ok || c.hasOwnOperators() && c.base.ComparedIn == "" {
			return nil, false
		}
		if c.hasOwnOperators() {
			schema, stored = c.base.ComparedIn, stored+"::"+c.base.SQL // or anyone's operator for a domain would be the better match
		}
		tests = append(tests, fmt.Sprintf("%s OPERATOR(%s.%s) %s", stored, schema, operator, sql))
	}
	return tests, true
}

func (c *column) hasOwnOperators() bool {
	return c.base.OID >= catalog.FirstUserOID && c.base.Kind == catalog.KindBase && c.base.Element == 0
}

func (b *builder) checkConditions(checks ...string) (conditions []string) {
	for _, check := range checks {
		row, known := b.rowFor(check)
		if check, ok := b.spelling(check); ok && known {
			// The flush's time is near enough, and a test of nothing else then runs once for all rows.
			row = strings.ReplaceAll(row, rowTime, "pg_catalog.now()")
			conditions = append(conditions, fmt.Sprintf("(SELECT (%s) IS NOT FALSE FROM (SELECT %s) AS r)", check, row))
		}
	}
	return conditions
}

func (b *builder) domainConditions() (conditions []string) {
	for _, c := range b.row {
		check, spellable := b.spelling(strings.Join(c.base.checks, " AND "))
		if sql, ok := c.repeatable(); ok && c.listed && check != "" && spellable {
			conditions = append(conditions, fmt.Sprintf("(SELECT (%s) IS NOT FALSE FROM (SELECT %s AS value) AS r)", check, sql))
		}
	}
	return conditions
}

// rowFor returns a select list with the columns that a condition mentions, or
// false if the value of one is not known.
func (b *builder) rowFor(condition string) (string, bool) {
	var list []string
	lexer := sqltext.NewLexer([]byte(condition), sqltext.Dialect{StandardStrings: true})
	for token := lexer.Next(); token.Kind != sqltext.EOF; token = lexer.Next() {
		name, _ := lexer.Ident(token)
		if strings.HasPrefix(condition[token.Start:], ".*") || name == "tableoid" {
			return "", false // the whole row
		}
		if c := b.columns[name]; c != nil {
			sql, ok := c.repeatable()
			if !ok {
				return "", false
			}
			if item := sql + " AS " + sqltext.QuoteIdent(name); !slices.Contains(list, item) {
				list = append(list, item)
			}
		}
	}
	return strings.Join(list, ", "), true
}

// parentCondition returns a test that a row's parent exists, if the role may find that out.
func (b *builder) parentCondition(key catalog.ForeignKey) (string, bool) {
	var nulls []string
	for _, name := range key.Columns {
		if b.columns[name].sql == "NULL" {
			return "true", true
		} else if b.columns[name].hasOwnOperators() && !key.Alike {
			return "", false
		}
		sql, _ := b.columns[name].repeatable()
		nulls = append(nulls, sql+" IS NULL")
	}
	tests, ok := b.compare(key.Columns, key.ParentColumns, "=")
	return fmt.Sprintf("(%s OR (SELECT true FROM %s AS p WHERE %s))", strings.Join(nulls, " OR "), key.ParentSQL, strings.Join(tests, " AND ")), ok && key.Readable
}
