package plain

import (
	"regexp"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// timing is a set of things that a value has to do with the clock.
type timing uint8

const (
	clocked timing = 1 << iota // it reads it
	rounded                    // it cuts a time to less than a minute, or makes a number or text of its seconds
	shifted                    // it adds or subtracts
	unique                     // it has a draw or many random bits
	coarse                     // it keeps only the minute of a time, or less
)

// origins is what an expression says about its timing.
type origins struct {
	timing
	names   []string // of variables, functions or others' columns
	columns []string // of the row that is being written
}

var (
	clocks   = []string{"now", "transaction_timestamp", "statement_timestamp", "clock_timestamp", "timeofday"}
	idMakers = regexp.MustCompile(`^(nextval|gen_random_(uuid|bytes)|uuidv[47]|uuid_generate_v[147](mc)?)$`)
	cutters  = []string{"date_trunc", "date_bin", "time_bucket", "date_part", "extract", "to_char"}
	// longStep matches a unit, a stride or a format that tells no seconds.
	longStep = regexp.MustCompile(`(?i)^((\d+ ?)?(min|minute|hour|day|week|month|quarter|year|do[wy]|isoyear)s?|(I?Y+|M[MI]|DD|HH24|[IW]W|Q|\W)+)$`)
)

// IsCoarse reports whether an expression keeps only the minute of each time that it has, or less.
func IsCoarse(sql string) bool {
	return readOrigins(newCursor([]byte(sql), standard), false).timing&coarse != 0
}

// readOrigins reads an expression. Its parameters count as names if code may have filled them.
func readOrigins(c cursor, inCode bool) (o origins) {
	reads, coarsenings := 0, 0
	for cast := false; !c.done(); {
		wasCast, parts := cast, c.takeName()
		if parts == nil {
			switch cast = c.is("::"); {
			case c.is("+", "-"):
				o.timing |= shifted
			case c.tok.Kind == sqltext.String && freezesTime(&c):
				reads++
			case c.tok.Kind == sqltext.Param && inCode:
				o.names = append(o.names, string(c.text()))
			}
			c.advance()
			continue
		}
		name, called := parts[len(parts)-1], c.is("(")
		switch cast = name == "as"; {
		case name == "date" && (wasCast || called), slices.Contains(cutters, name) && called && hasLongStep(c):
			coarsenings++
		case slices.Contains(cutters, name) && called, isTimeName(name) && called && c.next().tok.Kind == sqltext.Number:
			o.timing |= rounded
		case name == "current_date":
			reads, coarsenings = reads+1, coarsenings+1
		case wordTraits[name] == ReadsClock, called && slices.Contains(clocks, name):
			if reads++; called && !c.next().is(")") {
				o.timing |= rounded
			}
		case called && idMakers.MatchString(name):
			o.timing |= unique
		case len(parts) == 2 && (parts[0] == "excluded" || parts[0] == "new"):
			o.columns = append(o.columns, name)
		case !wasCast && !sqltext.IsReserved(name):
			o.names = append(o.names, name)
		}
	}
	if coarsenings >= max(reads, 1) && o.timing&rounded == 0 {
		o.timing |= coarse
	} else if reads > 0 {
		o.timing |= clocked
	}
	return o
}

// hasLongStep reports whether the arguments at c, of one of the cutters, begin or end with a longStep.
func hasLongStep(c cursor) bool {
	return slices.ContainsFunc(c.takeList(), func(arg cursor) bool {
		arg.take("interval")
		text, isString := stringAt(&arg)
		return isString && longStep.MatchString(text) || arg.next().is("from") && longStep.MatchString(arg.word())
	})
}

// Built-in functions by their OIDs.
var (
	clockOIDs = []uint32{274, 1299, 2647, 2648, 2649}
	zoneOIDs  = []uint32{1159, 2027, 2028, 2069} // which keep the microseconds
)

const nextvalOID = 1574

var timeOIDs = []uint32{pgtype.TimestampOID, pgtype.TimestamptzOID, pgtype.TimeOID, pgtype.TimetzOID}

// treeOrigins is readOrigins for a parsed definition. Its columns are numbers, and the functions that are not built in OIDs.
func treeOrigins(text string) (o origins) {
	root, _ := catalog.ParseTree(text)
	var times, long int // that it reads, and that it keeps only the minute of, or less
	var short bool
	for nodes := []*catalog.Node{root}; root != nil && len(nodes) > 0; nodes = append(nodes[1:], nodes[0].Items...) {
		n := nodes[0]
		switch oid, result := n.Get("funcid").Number(), n.Get("funcresulttype").Number(); {
		case n.Word == "VAR":
			o.columns = append(o.columns, n.Get("varattno").Word)
			if slices.Contains(timeOIDs, n.Get("vartype").Number()) {
				times++
			}
		case n.Word == "CONST":
			word, _ := treeValue(n).constant()
			if short = short || shortStep.MatchString(word); longStep.MatchString(word) {
				long++
			}
		case n.Word == "SQLVALUEFUNCTION" && n.Get("op").Number() <= lastClockOperation && n.Get("type").Number() != pgtype.DateOID:
			if o.timing |= clocked; n.Get("typmod").Word != "-1" {
				o.timing |= rounded
			}
		case n.Word != "FUNCEXPR", slices.Contains(zoneOIDs, oid):
		case slices.Contains(clockOIDs, oid):
			o.timing |= clocked
		case oid == nextvalOID, result == pgtype.UUIDOID && len(n.Get("args").Items) == 0:
			o.timing |= unique
		case result == pgtype.DateOID:
			long++
		case isOwn(oid):
			o.names = append(o.names, strconv.Itoa(int(oid)))
		default:
			o.timing |= rounded
		}
	}
	if long >= max(times, 1) && !short {
		o.timing |= coarse
	}
	return o
}

var shortStep = regexp.MustCompile(`(?i)sec|epoch|ss`)

// IsCoarseTree is IsCoarse for a parsed definition.
func IsCoarseTree(text string) bool { return treeOrigins(text).timing&coarse != 0 }

// order is a test of whether one of some columns is below a value.
type order struct {
	lesser  []string
	greater origins
}

// ordersIn returns those that a text makes without adding or subtracting. Where one may be negated, it counts both ways.
func ordersIn(c cursor, inCode bool) (orders []order) {
	var negated bool
	for !c.done() {
		start, sign, above := c, c, false
		for sign.limit = 0; !c.done() && !c.is(clauseWords...); c.advance() {
			if c.is("<", "<=", ">", ">=") {
				sign, above = c, c.is(">", ">=")
			}
			negated = !c.take("is", "not") && c.is("not", "case") || negated
		}
		if sign.limit != 0 {
			low, high := readOrigins(start.upTo(&sign), inCode), readOrigins(sign.next().upTo(&c), inCode)
			if above {
				low, high = high, low
			}
			if (low.timing|high.timing)&shifted == 0 {
				if orders = append(orders, order{low.names, high}); negated {
					orders = append(orders, order{high.names, low})
				}
			}
		}
		negated = c.is("if", "elsif") || negated && !c.is(";")
		c.advance()
	}
	return orders
}

var clauseWords = []string{";", "and", "or", "where", "on", "when", "then", "else", "if", "elsif", "set", "returning"}

// MayTestBelow reports whether a condition may test that a stored column is below some value.
func MayTestBelow(condition, column string) bool {
	return slices.ContainsFunc(ordersIn(newCursor([]byte(condition), standard), false), func(o order) bool { return slices.Contains(o.lesser, column) })
}
