package merging

import (
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
	"golang.org/x/sys/unix"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// A case file holds one directive a line; an indented line continues the last.
//
//	== NAME        starts a case
//	since 18       only on this version and later ones
//	until 18       only on this version and earlier ones
//	schema SQL     sets the database up; roles "writer" and "other" exist
//	table COLUMNS  short for a table t of these columns, after an identity key "id"
//	flags FLAGS    for the node
//	serial         the server gets one CPU, so that no two transactions start in the same microsecond
//	change SQL     DDL that meets the inserts (in testdata/ddl and copy)
//	want HOW CODES how the inserts must run (see expectation), and every SQLSTATE they get
//
// These hold for the rows that follow them:
//
//	role NAME      who logs in
//	session SQL    a query before the insert
//	then SQL       a query after it
//	via PATTERN    the messages (see statement.with)
//	types NAMES    the declared parameter types; 0 leaves one open
//	send SQL       the statement; several, with " && " between them, go under one Sync and share out the parameters
//
// And these add clients, one for each row, with ";;" between rows:
//
//	rows A | B     the first fields replace each "?" in the statement, and the rest are parameters
//	rows*5 A | B   the same five times
//	zoned A | B    the same from each of three time zones
//	params A       short for sending INSERT INTO t (v) VALUES ($1) RETURNING *, and then rows
//	literals A     the same with VALUES (?)
//
// A row that starts with ~ is so unusual that it may run alone although the case
// merges. In a field, # is the client's number. A parameter is NULL, "a Go string",
// 0x and binary in hex, or else its own text, which ...N ends with N more letters.
type testCase struct {
	name    string
	since   int
	until   int
	schema  []string
	flags   []string
	serial  bool
	change  string
	inserts []insert
	how     expectation
	codes   []string
}

func (c testCase) stage(t *testing.T, pg *harness.Postgres) *stage {
	t.Helper()
	if c.serial {
		pg = harness.StartCopy(t, localpg.Options{Install: pg.Install, CPUs: anyCPU(t), Settings: map[string]string{"fsync": "off"}})
	}
	return newStage(t, pg, c.schema, slices.Concat(fewBackends, harness.OutwaitLocks, c.flags)...)
}

// play runs a test that demands merging on the case's stage.
func (c testCase) play(t *testing.T, pg *harness.Postgres, test func(*stage)) {
	t.Helper()
	test(c.stage(t, pg))
}

// anyCPU picks one of the CPUs that this process may use.
func anyCPU(t *testing.T) string {
	var allowed unix.CPUSet
	harness.Must(t, unix.SchedGetaffinity(0, &allowed))
	const cpuSetSize = 1024
	cpus := rand.Perm(cpuSetSize)
	return strconv.Itoa(cpus[slices.IndexFunc(cpus, allowed.IsSet)])
}

// eachCase runs test on every case of a folder of testdata, on every version.
func eachCase(t *testing.T, folder string, test func(*testing.T, *harness.Postgres, testCase)) {
	eachOfCases(t, casesIn(t, folder), test)
}

func casesIn(t *testing.T, folder string) []testCase {
	paths, err := filepath.Glob(filepath.Join("testdata", folder, "*.txt"))
	harness.Must(t, err)
	var cases []testCase
	for _, path := range paths {
		cases = append(cases, readCases(t, path)...)
	}
	if len(cases) == 0 {
		t.Fatal("no cases in", folder)
	}
	return cases
}

func eachOfCases(t *testing.T, cases []testCase, test func(*testing.T, *harness.Postgres, testCase)) {
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		for _, c := range cases {
			if major := pg.Install.Major; c.since <= major && (c.until == 0 || major <= c.until) {
				t.Run(c.name, func(t *testing.T) {
					t.Parallel()
					test(t, pg, c)
				})
			}
		}
	})
}

func readCases(t *testing.T, path string) []testCase {
	text, err := os.ReadFile(path)
	harness.Must(t, err)
	var cases []testCase
	for _, block := range strings.Split("\n"+string(text), "\n== ")[1:] {
		name, body, _ := strings.Cut(block, "\n")
		c, err := parseCase(body)
		if err != nil {
			t.Fatalf("%s: %s: %v", path, name, err)
		}
		c.name = strings.TrimSuffix(filepath.Base(path), ".txt") + "/" + name
		cases = append(cases, c)
	}
	return cases
}

func parseCase(body string) (c testCase, err error) {
	var s statement
	const continued = "\x00"
	for line := range strings.SplitSeq(strings.ReplaceAll(body, "\n  ", continued), "\n") {
		directive, text, _ := strings.Cut(strings.ReplaceAll(line, continued, "\n"), " ")
		directive, times, _ := strings.Cut(directive, "*")
		switch directive {
		case "", "--":
		case "since":
			c.since, err = strconv.Atoi(text)
		case "until":
			c.until, err = strconv.Atoi(text)
		case "schema":
			c.schema = append(c.schema, text)
		case "table":
			c.schema = append(c.schema, "CREATE TABLE t (id bigint GENERATED BY DEFAULT AS IDENTITY PRIMARY KEY, "+text+")")
		case "flags":
			c.flags = strings.Fields(text)
		case "serial":
			c.serial = true
		case "change":
			c.change = text
		case "want":
			words := strings.Fields(text)
			c.how, c.codes = expectation(words[0]), slices.Sorted(slices.Values(words[1:]))
		case "role":
			s.role = text
		case "session":
			s.session = slices.DeleteFunc([]string{text}, func(sql string) bool { return sql == "" })
		case "then":
			s.then = []string{text}
		case "via":
			s.via = text
		case "types":
			s.types, err = typeOIDs(strings.Fields(text))
		case "send":
			s.sql = text
		case "params":
			s.sql = "INSERT INTO t (v) VALUES ($1) RETURNING *"
			err = c.addRows(s, text, times)
		case "literals":
			s.sql = "INSERT INTO t (v) VALUES (?) RETURNING *"
			err = c.addRows(s, text, times)
		case "rows":
			err = c.addRows(s, text, times)
		case "zoned":
			for _, zone := range zones {
				zoned := s
				zoned.session = append(slices.Clip(s.session), "SET TimeZone = '"+zone+"'")
				err = errors.Join(err, c.addRows(zoned, text, times))
			}
		default:
			err = errors.New("unknown directive")
		}
		if err != nil {
			return c, fmt.Errorf("%q: %w", line, err)
		}
	}
	if c.how == "" || len(c.inserts) == 0 {
		return c, errors.New("a case needs rows and a want")
	}
	return c, nil
}

func (c *testCase) addRows(s statement, text, times string) (err error) {
	repeat := 1
	if times != "" {
		if repeat, err = strconv.Atoi(times); err != nil {
			return err
		}
	}
	for _, row := range slices.Repeat(strings.Split(text, " ;; "), repeat) {
		var fields []string
		row, odd := strings.CutPrefix(row, "~")
		if row != "" {
			fields = strings.Split(strings.ReplaceAll(row, "#", strconv.Itoa(len(c.inserts)+1)), " | ")
		}
		pieces := strings.Split(s.sql, "?")
		if len(fields) < len(pieces)-1 {
			return fmt.Errorf("too few fields in %q", row)
		}
		filled, args := s, []any(nil)
		filled.sql, filled.odd = pieces[0], odd
		for i, field := range fields {
			if i+1 < len(pieces) {
				filled.sql += field + pieces[i+1]
				continue
			}
			arg, err := parseParameter(field)
			if err != nil {
				return err
			}
			args = append(args, arg)
		}
		c.inserts = append(c.inserts, filled.with(args...))
	}
	return nil
}

func parseParameter(field string) (any, error) {
	if head, count, padded := strings.Cut(field, "..."); padded {
		n, err := strconv.Atoi(count)
		return head + incompressible(n), err
	}
	switch {
	case field == "NULL":
		return nil, nil
	case strings.HasPrefix(field, `"`):
		return strconv.Unquote(field)
	case strings.HasPrefix(field, "0x"):
		return hex.AppendDecode([]byte{}, []byte(strings.ReplaceAll(field[2:], "_", "")))
	}
	return field, nil
}

func typeOIDs(names []string) ([]uint32, error) {
	types := pgtype.NewMap()
	oids := make([]uint32, len(names))
	for i, name := range names {
		if known, ok := types.TypeForName(name); ok {
			oids[i] = known.OID
		} else if _, err := fmt.Sscan(name, &oids[i]); err != nil {
			return nil, fmt.Errorf("unknown type %q", name)
		}
	}
	return oids, nil
}
