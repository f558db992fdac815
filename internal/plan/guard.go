package plan

import (
	"fmt"
	"slices"
	"strings"

	"pgcarpool/internal/catalog"
	"pgcarpool/internal/sqltext"
	"pgcarpool/internal/value"
)

// Guards is a set of ways to keep a bad row out of a statement, so that it does
// not abort its batch. A row that one turns away is replayed alone, so a guard
// may be wrong in either direction. Each costs something for every row.
type Guards uint8

const (
	// GuardValues screens values in the proxy.
	GuardValues Guards = 1 << iota
	// GuardRecent looks for the row's key among those that the proxy has lately stored.
	GuardRecent
	// GuardKeys looks for a stored row with the same key.
	GuardKeys
	// GuardUnique adds ON CONFLICT DO NOTHING. It costs three times as much as
	// GuardKeys, but needs no rights, and also sees rows that are not yet committed.
	GuardUnique
	// GuardChecks tests CHECK constraints, domains and partition bounds.
	GuardChecks
	// GuardParents looks for the rows that foreign keys point to.
	GuardParents
	// GuardLockedParents also turns away rows whose parent is locked.
	GuardLockedParents

	// InProxy are the guards that leave the statement as it is.
	InProxy = GuardValues | GuardRecent
)

func (b *builder) buildGuards() error {
	p := &b.plan
	p.Guards = GuardValues
	conditions := map[Guards][]string{GuardChecks: b.checkConditions()}
	if b.Insert.Conflict == nil && len(b.Table.Keys) > 0 {
		p.Guards |= GuardUnique
		conditions[GuardKeys], p.UniqueKeys = b.keyConditions(), b.uniqueKeys()
	}
	for _, key := range b.Table.ForeignKeys {
		exists, unlocked, ok := b.parentConditions(key)
		if key.Self {
			// The key is checked after the last row, when rows could be each other's parents.
			if !ok || p.Upsert || !b.comparesAsKey(key) {
				return refuse("Plain inserts merge if the role may read the table and supplies the key.",
					"foreign key %s points back at the table", key.Name)
			}
			p.Required = GuardParents
		}
		if ok {
			conditions[GuardParents] = append(conditions[GuardParents], exists)
			conditions[GuardLockedParents] = append(conditions[GuardLockedParents], unlocked)
		}
	}
	p.conditions = map[Guards]string{}
	for guard, list := range conditions {
		if len(list) > 0 {
			p.Guards |= guard
			p.conditions[guard] = strings.Join(list, " AND ")
		}
	}
	return nil
}

// comparesAsKey reports whether a guard finds no parent that a foreign key to the table itself would not.
func (b *builder) comparesAsKey(key catalog.ForeignKey) bool {
	for i, name := range key.Columns {
		c, parent := b.columns[name], b.columns[key.ParentColumns[i]]
		if c.Type != c.base.OID && c.base.modifier >= 0 {
			return false // the guard would see the value before its domain rounds it
		}
		// Between other types, = need not be the key's operator.
		if own, theirs := c.base.OID, parent.base.OID; !value.Converts(own, theirs) || !value.Converts(theirs, own) {
			return false
		}
	}
	return true
}

// uniqueKeys returns the slots of each plain key that is not new for every row or batch.
func (b *builder) uniqueKeys() (keys [][]int) {
	for _, key := range b.Table.Keys {
		slots, ok := b.slotsOf(key.Columns)
		listed := slices.ContainsFunc(keys, func(k []int) bool { return slices.Equal(k, slots) }) // for another partition
		if ok && key.Plain && !b.shared(key.Columns) && !listed {
			keys = append(keys, slots)
		}
	}
	return keys
}

// keyConditions returns tests that a row repeats no stored key. Drawn IDs are taken to be new.
func (b *builder) keyConditions() (conditions []string) {
	if !b.Table.Readable || b.Table.Partitioned {
		return nil
	}
	fresh := func(name string) bool { return b.columns[name].effect == catalog.Fresh }
	for _, key := range b.Table.Keys {
		match, _, ok := b.match(key.Columns, key.Columns)
		if ok && key.Plain && !slices.ContainsFunc(key.Columns, fresh) {
			conditions = append(conditions, fmt.Sprintf("(SELECT true FROM ONLY %s AS p WHERE %s LIMIT 1) IS NULL", b.tableSQL(), match))
		}
	}
	return conditions
}

// match returns a test that the row's own columns equal p's, and one that any of them is NULL.
func (b *builder) match(own, theirs []string) (equal, null string, ok bool) {
	var equals, nulls []string
	for i, name := range own {
		sql, ok := b.columns[name].repeatable()
		if !ok {
			return "", "", false
		}
		operator := "="
		if b.columns[name].base.OID < catalog.FirstUserOID {
			operator = "OPERATOR(pg_catalog.=)" // a user's own could be a better match
		}
		equals = append(equals, fmt.Sprintf("p.%s %s %s", sqltext.QuoteIdent(theirs[i]), operator, sql))
		nulls = append(nulls, sql+" IS NULL")
	}
	return strings.Join(equals, " AND "), strings.Join(nulls, " OR "), true
}

func (b *builder) checkConditions() (conditions []string) {
	checks := b.Table.Checks
	if b.Bounds != "" {
		checks = append(slices.Clone(checks), b.Bounds)
	}
	for _, check := range checks {
		if row, ok := b.rowFor(check); ok {
			conditions = append(conditions, fmt.Sprintf("(SELECT (%s) IS NOT FALSE FROM (SELECT %s) AS r)", check, row))
		}
	}
	for _, c := range b.row {
		if sql, ok := c.repeatable(); ok && c.listed && len(c.base.checks) > 0 {
			check := strings.Join(c.base.checks, " AND ")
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
		if lexer.Is(token, ".") || name == "tableoid" {
			return "", false // perhaps the whole row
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

// parentConditions returns tests that a row's parent exists, and that it exists
// and can be locked at once, as far as the role may find out.
func (b *builder) parentConditions(key catalog.ForeignKey) (exists, unlocked string, ok bool) {
	if slices.ContainsFunc(key.Columns, func(name string) bool { return b.columns[name].sql == "NULL" }) {
		return "true", "true", true
	}
	match, null, ok := b.match(key.Columns, key.ParentColumns)
	test := fmt.Sprintf("(%s OR (SELECT true FROM %s AS p WHERE %s", null, key.ParentSQL, match)
	exists, unlocked = test+"))", test+"))"
	if key.Lockable {
		unlocked = test + " FOR KEY SHARE SKIP LOCKED))"
	}
	return exists, unlocked, ok && key.Readable
}
