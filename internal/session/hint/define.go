package hint

import (
	"encoding/hex"
	"path"
	"regexp"
	"strconv"
	"strings"

	"pgcarpool/internal/pg/sqltext"
	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/upstream/backend"
)

// define fills in objects from the rows of definitions.sql.
func define(objects []*object, rows [][]string) error {
	for _, row := range rows {
		n, _ := strconv.Atoi(row[0])
		if len(row) != 5 || n < 1 || n > len(objects) {
			return errShape
		}
		a, errA := hex.DecodeString(row[3])
		b, errB := hex.DecodeString(row[4])
		if errA != nil || errB != nil {
			return errShape
		}
		objects[n-1].add(row[1], row[2], a, b)
	}
	return nil
}

// routes says which uses of an object bring each of its parts into play.
var routes = map[string][]classify.Kind{
	"use": {classify.Use}, "view": {classify.Use}, "table": {classify.Use},
	"hook":  {classify.Use}, // a cast or an operator
	"write": {classify.Write}, "fill": {classify.Fill}, "cascade": {classify.Change},
	"call": {classify.Call}, "unary": {classify.Call, classify.Field},
}

func (o *object) effect(kind classify.Kind) *effect {
	if o.effects[kind] == nil {
		o.effects[kind] = new(effect)
	}
	return o.effects[kind]
}

var writes = []classify.Kind{classify.Write, classify.Change, classify.Fill}

func (o *object) add(route, what string, a, b []byte) {
	switch {
	case what == "many":
		o.many = true
	case what == "unstable": // as a variable's type; PL/pgSQL looks up only a row type again after DDL
		o.effect(classify.Declare).Effects |= classify.KeepsTypes
	case what == "parent":
		o.parent = true
	case what == "domain":
		o.unsigned = true
	case what == "checked type" && route == "table": // a column's domain checks only what is stored or built
		o.effect(classify.Write).Refer(classify.Use, a, b)
		o.effect(classify.Build).Refer(classify.Use, a, b)
	case what == "relation" && route == "table": // a partition draws from its parent's identity
		o.effect(classify.Fill).Refer(classify.Fill, a, b)
	case what == "referrer":
		o.effect(classify.Empty).Refer(classify.Write, a, b)
		o.effect(classify.Empty).Refer(classify.Empty, a, b)
	case what == "relation" && route == "view":
		for _, kind := range append(writes, classify.Read) {
			o.effect(kind).Refer(kind, a, b)
		}
		o.effect(classify.Use).Refer(classify.Read, a, b)
	default:
		for _, kind := range routes[route] {
			o.effect(kind).add(route, what, a, b)
		}
	}
}

var sourceDialect = sqltext.Dialect{StandardStrings: true, UTF8: true}

func (e *effect) add(route, what string, a, b []byte) {
	switch what {
	case "function":
		e.Refer(classify.Call, a, b)
		e.Effects |= classify.EffectsOf(b)
	case "type", "checked type", "operator":
		e.Refer(classify.Use, a, b)
	case "relation":
		if e.Refer(classify.Read, a, b); route != "use" {
			for _, kind := range writes {
				e.Refer(kind, a, b)
			}
		}
	case "sequence":
		oid, _ := strconv.ParseUint(string(a), 10, 32)
		e.sequences = append(e.sequences, uint32(oid))
	case "setting":
		name, value, _ := strings.Cut(string(a), "=")
		name = backend.FoldName(name)
		if e.AddPathOf(name, value); backend.IsCustom(name) {
			e.AddSetting(name, true)
		}
	case "internal": // a built-in function under another name
		if len(a) > 0 {
			e.addSource("SELECT " + sqltext.QuoteIdent(string(a)) + "(x)")
		}
	case "source":
		e.addSource(string(a))
		e.AddDeclarations(a, sourceDialect)
	case "tree":
		e.addSource(callsIn(string(a)))
	case "c":
		if string(b) == "v" && !statelessLibrary.MatchString(path.Base(string(a))) {
			e.Effects |= classify.Unknown | classify.Taints
		}
	case "foreign":
		e.addForeign(a)
	}
}

func (e *effect) addSource(sql string) {
	body := classify.Body([]byte(sql), sourceDialect)
	e.Add(&body)
}

// statelessLibrary matches the libraries whose volatile functions keep nothing that a later client could see.
// A function that is not volatile declares as much; classify.EffectsOf has the known exceptions.
var statelessLibrary = regexp.MustCompile(`^(pgcrypto|uuid-ossp|pg_uuidv7|pgx_ulid|postgis.*|rtpostgis.*|vector|timescaledb.*|citus.*|` +
	`pg_stat_statements|pgstattuple|pg_buffercache|pg_prewarm|pageinspect|amcheck|pg_visibility|pg_freespacemap|` +
	`hstore|ltree|citext|cube|_int|pg_trgm|unaccent|tablefunc|moddatetime|insert_username|refint|tcn|lo|temporal_tables|dblink)(\.so)?$`)

// Signs in a language that we cannot lex: of a call, and of a custom setting or the interpreter's own state.
var (
	foreignCall  = regexp.MustCompile(`(\w+)"?\s*\(`)
	foreignState = regexp.MustCompile(`(?i:set_config|setseed|\bset\s+(session\s+)?[\w"]*[.%{'$])|\bGD\b|_SHARED\b`)
)

func (e *effect) addForeign(source []byte) {
	if e.Effects |= classify.Unknown; foreignState.Match(source) {
		e.Effects |= classify.Opaque
	}
	for _, match := range foreignCall.FindAllSubmatch(source, -1) {
		e.Refer(classify.Call, nil, match[1])
		e.Refer(classify.Call, nil, []byte(backend.FoldName(string(match[1]))))
	}
}
