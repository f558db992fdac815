package lease

import (
	"cmp"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
)

// A guard is a look that fails unless all is as the last look found it. One runs in most transactions that call a function, and the server
// pays about a microsecond to set up each call in it, whether that is reached or not. So there is a text for each shape, with only what
// that needs. See journal/cheaper-lease.md.

// shape says what a guard asks.
type shape uint8

const (
	asksActor shape = 1 << iota
	asksRole
	hasCasts // the database has some of its own
	asksType
	asksTypes

	asksLabels = asksType | asksTypes
	shapes     = 2 * int(asksTypes)
)

// guards are made when they are first needed.
var guards [shapes]atomic.Pointer[Statement]

// guard returns the statement for a look that Guards, and its arguments.
func (l *Look) guard() (Statement, []string) {
	h, s := &l.Held, shape(0)
	casts, loaded, _ := strings.Cut(l.Stamp, " ")
	args := append(make([]string, 0, 7), loaded)
	ask := func(part shape, needed bool, values ...string) {
		if needed {
			s, args = s|part, append(args, values...)
		}
	}
	ask(asksActor, h.Actor != "", h.Actor)
	ask(asksRole, l.Role != "", l.Role)
	ask(hasCasts, casts != "", casts)
	switch {
	case h.Enums != "":
		ask(asksLabels, true, cmp.Or(h.Types, "{}"), h.Enums, l.Types)
	case strings.Contains(h.Types, ","):
		ask(asksTypes, true, h.Types, l.Types)
	default:
		ask(asksType, h.Types != "", h.Types, strings.TrimPrefix(l.Types, typesPrefix))
	}
	if guards[s].Load() == nil {
		guards[s].Store(&Statement{Statements - shapes + int(s), s.sql()})
	}
	return *guards[s].Load(), args
}

// sql returns the text, whose parameters come in the order of the shape's bits.
func (s shape) sql() string {
	terms, params := []string{catalog.HearSQL + " IS NULL", askMembersSQL + " IS NOT NULL"}, 1
	next := func() string {
		params++
		return "$" + strconv.Itoa(params)
	}
	if s&asksActor != 0 {
		terms = append(terms, askActorSQL(next())+" IS NOT NULL")
	}
	terms = append(terms, catalog.FunctionsQuietSQL, catalog.RelationsQuietSQL, "pg_catalog.int84eq("+rolesSQL+", 0)", newSnapshotSQL, "pg_catalog.int8eq("+loadedSQL+", $1)")
	if s&asksRole != 0 {
		terms = append(terms, "pg_catalog.nameeqtext(CURRENT_USER, "+next()+")")
	}
	if s&hasCasts != 0 {
		terms = append(terms, "pg_catalog.int8eq("+catalog.CastsSQL+", "+next()+")")
	} else {
		terms = append(terms, catalog.NoCastsSQL)
	}
	switch s & asksLabels {
	case asksType:
		terms = append(terms, "pg_catalog.array_eq(ARRAY[pg_catalog.to_regtype(("+next()+"::pg_catalog.text[])[1])::pg_catalog.oid], "+next()+"::pg_catalog.oid[])")
	case asksTypes:
		terms = append(terms, "pg_catalog.texteq("+typesSQL(catalog.TypesSQL(next()))+", "+next()+")")
	case asksLabels:
		terms = append(terms, "pg_catalog.texteq("+typesSQL(catalog.TypesSQL(next()), catalog.LabelsSQL(next()))+", "+next()+")")
	}
	const fails = "'pgcarpool sends a statement again, since a definition has changed'::pg_catalog.cstring"
	return "SELECT pg_catalog.boolin(CASE WHEN " + strings.Join(terms, " AND ") + " THEN 't'::pg_catalog.cstring ELSE " + fails + " END)"
}
