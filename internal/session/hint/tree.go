package hint

import (
	"regexp"
	"strconv"
	"strings"

	"pgcarpool/internal/pg/sqltext"
)

var (
	treeCall  = regexp.MustCompile(`:funcid (\d+) [^{}]*?:args `)
	treeConst = regexp.MustCompile(`^\{CONST [^{}]*:constvalue \d+ \[ ([-\d ]*)\]`)
	treeSkip  = regexp.MustCompile(`\{ONCONFLICTEXPR :action 1 |\{MERGEACTION [^{}]*:commandType 3 `) // the second is an INSERT
)

// callsIn returns SQL that calls the built-in functions that matter in a parsed definition. Their OIDs never change; definitions.sql lists them too.
func callsIn(tree string) string {
	var calls []string
	for _, match := range treeCall.FindAllStringSubmatchIndex(tree, -1) {
		call := ""
		switch oid, _ := strconv.Atoi(tree[match[2]:match[3]]); oid {
		case 1574, 1576, 1765: // with a constant, pg_depend has the sequence
			if args := arguments(tree[match[1]:]); len(args) == 0 || constant(args[0]) == nil {
				call = "nextval(x)"
			}
		case 715, 764, 767, 955, 957, 964, 1004, 3172, 3445, 3457, 3460, 3577, 3578, 6003, 6004: // the writers
			call = "lo_create(x)"
		case 1599, 2172, 3779, 3786, 4220, 4221, 4222, 4223, 4224, 6006: // these leave a seed, a backup, a slot or an origin
			call = "setseed(x)"
		case 2078:
			call = setConfig(arguments(tree[match[1]:]))
		case 2880, 2881, 2882, 2883, 2886, 2887, 2888, 2889:
			call = "pg_advisory_lock(x)"
		case 2884, 2885, 2890, 2891, 2892:
			call = "pg_advisory_unlock(x)"
		case 2924, 2926, 2928:
			call = "query_to_xml(x)"
		}
		calls = append(calls, call)
	}
	if treeSkip.MatchString(tree) {
		calls = append(calls, "DO NOTHING")
	}
	return "SELECT " + strings.Join(calls, ", ")
}

// textHeader is the bytes ahead of the characters in a constant of type text.
const textHeader = 4

func setConfig(args []string) string {
	name, local := "x", "false"
	if len(args) == 3 {
		if text := constant(args[0]); len(text) >= textHeader {
			name = sqltext.QuoteLiteral(string(text[textHeader:]))
		}
		if strings.Trim(string(constant(args[2])), "\x00") != "" {
			local = "true"
		}
	}
	return "set_config(" + name + ", x, " + local + ")"
}

// arguments splits the list of nodes at the start of a text.
func arguments(text string) (args []string) {
	for i, depth, start := 0, 0, 0; i < len(text) && text[0] == '('; i++ {
		switch text[i] {
		case '\\':
			i++
		case '{':
			if depth++; depth == 1 {
				start = i
			}
		case '}':
			if depth--; depth == 0 {
				args = append(args, text[start:i+1])
			}
		case ')':
			if depth == 0 {
				return args
			}
		}
	}
	return nil
}

// constant returns the bytes of a node that is a constant, or nil.
func constant(node string) []byte {
	if match := treeConst.FindStringSubmatch(node); match != nil {
		return datum(match[1])
	}
	return nil
}

// datum reads the bytes of a constant as a tree lists them.
func datum(numbers string) (value []byte) {
	for number := range strings.FieldsSeq(numbers) {
		n, _ := strconv.Atoi(number)
		value = append(value, byte(n))
	}
	return value
}
