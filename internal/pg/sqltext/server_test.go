//go:build cgo

package sqltext

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// validRows must succeed on the server, as written and lifted. Some have what the parser oracle cannot read.
var validRows = []string{
	"'a' -- c\n 'b', U&'!0041' /**/ UESCAPE /**/ '!', E'\\ud83d\\ude00\\x4\\xg\\q', N'a ', B'10'\n'1', X'fF'",
	`007, 1e3, 2.50, -0.0, 7/2, -2147483648, -2^2, 9223372036854775808, -5::int2, 1e-2::float8`,
	`ARRAY['a\', '"', 'NULL', ' b ', ''], ARRAY[1, 3000000000], ARRAY[1, 2.50], ARRAY[true], ARRAY['a', NULL]`,
	`ARRAY['abcd']::varchar(3)[], ARRAY[2.5]::int[], ARRAY[]::uuid[], ARRAY['\x00ff'::bytea], ARRAY['2020-01-01'::date]::text[]`,
	`date '2020-01-01' + 1, interval '1:30', '1:30.55'::interval(1), timestamp '2020-01-01' AT TIME ZONE 'Asia/Tokyo', 'abc'::char`,
}

// TestServerGivesLiftedRowsTheSameValues covers what a parse tree cannot show: how types are resolved.
// A lifted row may fail where the original succeeds, since the original then runs alone, but not the reverse.
func TestServerGivesLiftedRowsTheSameValues(t *testing.T) {
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		conn := pg.Admin().Pgx(t).PgConn()
		for _, row := range validRows {
			if !compareOnServer(t, conn, row) {
				t.Errorf("%s was refused or failed", row)
			}
		}
		compared := 0
		for text := range derivations("§", *derivationLength) {
			if row, _ := expand(text, nil); compareOnServer(t, conn, row) {
				compared++
			}
		}
		t.Logf("%d rows succeeded both ways", compared)
	})
}

// compareOnServer selects a row as written and as lifted, and reports whether both succeeded.
func compareOnServer(t *testing.T, conn *pgconn.PgConn, row string) bool {
	var lifted Lifted
	if lifted.Lift([]byte("insert into t values ("+row+")"), standard, false) != nil || lifted.Params > 0 {
		return false
	}
	insert, err := ParseInsert(lifted.Text)
	if err != nil {
		return false
	}
	var values [][]byte
	var types []uint32
	for _, lit := range lifted.Literals {
		values, types = append(values, lit.Value), append(types, lit.Type)
	}
	var batch pgconn.Batch // one transaction, for one now()
	accepted := strings.Join(append(lifted.Needs.Conditions(), "true"), " and ")
	batch.ExecParams("select "+joinWith(insert.Values, exprText)+" where "+accepted, values, types, nil, nil)
	batch.ExecParams("select "+row, nil, nil, nil, nil)
	results, err := conn.ExecBatch(t.Context(), &batch).ReadAll()
	if len(results) == 0 || results[0].Err != nil || len(results[0].Rows) == 0 {
		return false
	}
	if err != nil {
		t.Errorf("%s: the lifted row succeeds, but the original says: %v", row, err)
	} else if got, want := describeResult(results[0]), describeResult(results[1]); !slices.Equal(got, want) {
		t.Errorf("%s:\n got %q\nwant %q", row, got, want)
	}
	return true
}

func describeResult(r *pgconn.Result) (columns []string) {
	for i, field := range r.FieldDescriptions {
		columns = append(columns, fmt.Sprint(field.DataTypeOID, " ", field.TypeModifier, " ", r.Rows[0][i] == nil, " ", string(r.Rows[0][i])))
	}
	return columns
}

func TestServerGivesReplacedClocksTheSameValues(t *testing.T) {
	const clocks = `select now(), current_timestamp(0), current_timestamp(3), localtimestamp, localtimestamp(1),
		current_time, current_time(2), localtime, localtime(0), current_date`
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		replaced, _ := ReplaceClock(clocks, "(now())")
		results, err := pg.Admin().Pgx(t).PgConn().Exec(t.Context(), clocks+";"+replaced+"; set timezone = 'Pacific/Chatham';"+clocks+";"+replaced).ReadAll()
		harness.Must(t, err)
		for _, i := range []int{0, 3} {
			if got, want := describeResult(results[i+1]), describeResult(results[i]); !slices.Equal(got, want) {
				t.Errorf(" got %q\nwant %q", got, want)
			}
		}
	})
}
