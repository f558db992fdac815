package value

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

var mutations = flag.Int("mutations", 3000, "how many texts of each type TestServerReadsTheSameValues tries")

var (
	numbers = []string{"0", "-0.0", "1", "12345.678", "-.00001", "99999999.99995", "10000.", "+007", "1.5e10", "2.5E-300", "1e-38", "3.4028235e38", "16777217", "9007199254740993"}
	times   = []string{
		"2024-02-29", "0001-01-01 00:00:00+15:59", "9999-12-31T23:59:59.9999995Z", "1999-12-31 23:59:59.123456 -03:30",
		"2027-01-06T14:40:20.1234565+0100", "1582-10-10 01:02:03.000000501-08", "2000-03-04 05:06:07.8",
	}
	integerArrays = []string{"{}", "{1,-2,32767}", `{"3",NULL,null}`, "{2147483647}"}
	textArrays    = []string{"{}", `{a,"b c","",NULL,"NULL"}`, `{"\"\\é\a",é-x}`}
)

// conversions lists types with texts that must be converted, or that lie near some that are.
var conversions = []struct {
	from, to, element uint32
	name              string
	seeds             []string
}{
	{pgtype.BoolOID, pgtype.BoolOID, 0, "bool", []string{"t", "FALSE", "True", "0", "1"}},
	{pgtype.Int4OID, pgtype.Int2OID, 0, "int2", []string{"-32768", "+7"}},
	{pgtype.Int8OID, pgtype.Float4OID, 0, "float4", []string{"-0", "16777217", "-9223372036854775808"}},
	{pgtype.Int8OID, pgtype.NumericOID, 0, "numeric", []string{"-0", "10000", "-9223372036854775808"}},
	{pgtype.Float4OID, pgtype.Float4OID, 0, "float4", numbers},
	{pgtype.Float8OID, pgtype.Float8OID, 0, "float8", numbers},
	{pgtype.NumericOID, pgtype.NumericOID, 0, "numeric", numbers},
	{pgtype.NumericOID, pgtype.Float8OID, 0, "float8", append([]string{"0x1p-2", "0e-20000"}, numbers...)},
	{pgtype.NumericOID, pgtype.Float4OID, 0, "float4", numbers},
	{pgtype.DateOID, pgtype.DateOID, 0, "date", times},
	{pgtype.TimestampOID, pgtype.TimestampOID, 0, "timestamp", times},
	{pgtype.TimestamptzOID, pgtype.TimestamptzOID, 0, "timestamptz", times},
	{pgtype.TimeOID, pgtype.TimeOID, 0, "time", []string{"00:00:00", "23:59:59.9999995", "12:34:56.789"}},
	{pgtype.IntervalOID, pgtype.IntervalOID, 0, "interval", []string{"01:02:03", "1 day 23:59:59.999999", "400 days 86399.000001 seconds", "999999999 seconds", "0.5 seconds"}},
	{pgtype.PointOID, pgtype.PointOID, 0, "point", []string{"(1,2)", "(-73.985656,40.748433)", "(-0.0,1.5e300)"}},
	{pgtype.InetOID, pgtype.InetOID, 0, "inet", []string{"10.0.0.1", "255.255.255.255/32", "192.168.1.20/24", "0.0.0.0/0"}},
	{pgtype.ByteaOID, pgtype.ByteaOID, 0, "bytea", []string{`\x`, `\x00fF7a`}},
	{pgtype.Int2ArrayOID, pgtype.Int2ArrayOID, pgtype.Int2OID, "int2[]", integerArrays},
	{pgtype.Int4ArrayOID, pgtype.Int4ArrayOID, pgtype.Int4OID, "int4[]", integerArrays},
	{pgtype.Int8ArrayOID, pgtype.Int8ArrayOID, pgtype.Int8OID, "int8[]", integerArrays},
	{pgtype.TextArrayOID, pgtype.TextArrayOID, pgtype.TextOID, "text[]", textArrays},
	{pgtype.VarcharArrayOID, pgtype.VarcharArrayOID, pgtype.VarcharOID, "varchar[]", textArrays},
	{pgtype.UUIDArrayOID, pgtype.UUIDArrayOID, pgtype.UUIDOID, "uuid[]", []string{`{a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11,"A0EEBC999c0b4ef8bb6d6bb9bd380a11",NULL}`}},
}

// mutate changes a few bytes of text, most often a digit for another.
func mutate(random *rand.Rand, text string) []byte {
	const alphabet = "0123456789+-.:,eExTZ_ \t\"\\{}nNp\xc3"
	v := []byte(text)
	for range random.IntN(4) {
		i, c := random.IntN(len(v)+1), alphabet[random.IntN(len(alphabet))]
		switch choice := random.IntN(6); {
		case choice == 0 || i == len(v):
			v = append(v[:i:i], append([]byte{c}, v[i:]...)...)
		case choice == 1:
			v = append(v[:i], v[i+1:]...)
		case choice == 2:
			v[i] = c
		default:
			v[i] = alphabet[random.IntN(10)]
		}
	}
	return v
}

// A cell that the server accepts must give what the client's text does.
func TestServerReadsTheSameValues(t *testing.T) {
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		for i, c := range conversions {
			t.Run(fmt.Sprint(c.from, " to ", c.name), func(t *testing.T) {
				t.Parallel()
				style := []string{"ISO, DMY", "ISO, MDY", "SQL, YMD"}[i%3]
				conn := pg.Admin().With("DateStyle", style).With("TimeZone", "Asia/Kathmandu").Pgx(t).PgConn()
				read := func(v []byte, oid uint32, format wire.Format) *pgconn.Result {
					return conn.ExecParams(t.Context(), "SELECT $1::"+c.name, [][]byte{v}, []uint32{oid}, []int16{format}, []int16{1}).Read()
				}
				codec := codec(c.from, c.to)
				codec.To.Element = c.element
				random, converted := rand.New(rand.NewPCG(uint64(i), 0)), 0
				for n := range *mutations {
					text := mutate(random, c.seeds[n%len(c.seeds)])
					cell, ok := codec.Encode(text, wire.Text, new([]byte))
					if !ok || cell.Format == wire.Text && c.from == c.to {
						continue
					}
					got, want := read(cell.Bytes, c.to, cell.Format), read(text, c.from, wire.Text)
					if got.Err != nil && cell.Format == wire.Text {
						continue
					}
					if converted++; got.Err != nil || want.Err != nil || !bytes.Equal(got.Rows[0][0], want.Rows[0][0]) {
						t.Fatalf("%q: got %x, %v; want %x, %v", text, got.Rows, got.Err, want.Rows, want.Err)
					}
					if _, _, joins := Elements(cell.Bytes, c.element); c.element != 0 && !joins {
						t.Fatalf("%q cannot join other arrays", text)
					}
				}
				if converted < *mutations/10 {
					t.Errorf("only %d texts were converted", converted)
				}
			})
		}
	})
}

func TestServerSendsTheSameText(t *testing.T) {
	const sql = `SELECT (-32768)::int2, 0, 9223372036854775807, true, false, gen_random_uuid(), 'é'::text, ''::varchar, 'a'::char(3), '{ "a":1}'::json, '{ "a":1}'::jsonb`
	both := "WITH v AS MATERIALIZED (" + sql + ") SELECT *, * FROM v"
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		n := strings.Count(sql, ",") + 1
		formats := make([]int16, 2*n)
		for i := range n {
			formats[i] = wire.Binary
		}
		result := pg.Admin().Pgx(t).PgConn().ExecParams(t.Context(), both, nil, nil, nil, formats).Read()
		harness.Must(t, result.Err)
		for i, field := range result.FieldDescriptions[:n] {
			got, want := AppendText(nil, field.DataTypeOID, result.Rows[0][i]), result.Rows[0][n+i]
			if !HasText(field.DataTypeOID) || !bytes.Equal(got, want) {
				t.Errorf("type %d: got %q, want %q", field.DataTypeOID, got, want)
			}
		}
	})
}

func TestEncodeDoesNotAllocate(t *testing.T) {
	room := make([]byte, 0, 1<<10)
	for _, c := range conversions {
		codec, text := codec(c.from, c.to), []byte(c.seeds[min(3, len(c.seeds)-1)])
		if n := testing.AllocsPerRun(10, func() { arena := room; codec.Encode(text, wire.Text, &arena) }); n > 0 {
			t.Errorf("%s into %s: %v allocations", text, c.name, n)
		}
	}
}

func BenchmarkEncode(b *testing.B) {
	for _, c := range conversions {
		b.Run(fmt.Sprint(c.from, " to ", c.name), func(b *testing.B) {
			codec, text := codec(c.from, c.to), []byte(c.seeds[min(3, len(c.seeds)-1)])
			var arena []byte
			for b.Loop() {
				arena = arena[:0]
				codec.Encode(text, wire.Text, &arena)
			}
		})
	}
}
