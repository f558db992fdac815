package value

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Whatever AppendEcho vouches for must be what the server returns, in both formats, for text and for binary input.
func TestServerReturnsTheEcho(t *testing.T) {
	documents := []string{
		`{"b":1,"aa":[1.50,-0.0,0, true,null,{}],"a":{"z":[],"y":-12},"b":2}`, ` [ "x" ,{ "é":1 , "zz":10,"":0.001}, false ] `, `{"10":1,"9":"12 34","11":2,"10":3}`,
		`"a\/\"\\\n\u00e9\u003c\u0041\u20ac\u007f"`, `["\u0022\u0010","\ud83d\ude00"]`, `{"\u0062":1,"a":2,"\\":3,"\n":4}`, `{"\u0062":1,"a":123456}`, `1234.5`,
	}
	words, integers := []string{"", "abc", "é12", "ab   ", "1 2"}, []string{"-32768", "+7", "0012"}
	decimals := append([]string{"0.0001", "0.00012", "123456789012345", "-12.5", "100.25", "-0.000", "1000000.00"}, numbers...)
	instants := append([]string{"1999-12-31 23:59:59.12Z", "2030-01-01 00:00:00Z", "1969-01-01 00:00:00.5+01"}, times...)
	columns := map[string][]string{
		"bool": {"t", "0"}, "int2": integers, "int4": integers, "int8": integers, "float8": decimals, "uuid": {"A0EEBC999c0b4ef8bb6d6bb9bd380a11"},
		"numeric": decimals, "numeric(20,4)": decimals, "numeric(25)": append(integers, decimals...), "numeric(30,9)": decimals,
		"date": instants, "timestamp": instants, "timestamptz": instants, "timestamptz(2)": instants, "timestamp(6)": instants,
		"text": words, "varchar": words, "varchar(3)": words, "bytea": {`\x`, `\x00fF7a`}, "json": documents, "jsonb": documents,
		"int4[]": integerArrays, "int8[]": integerArrays, "uuid[]": {`{a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11}`},
		"text[]": append([]string{`{"","nUll","a b",12345,"{,}"}`}, textArrays...), "varchar[]": textArrays,
	}
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		for name, seeds := range columns {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				conn := pg.Admin().With("DateStyle", "ISO, DMY").With("TimeZone", "UTC").Pgx(t)
				_, err := conn.Exec(t.Context(), "CREATE TEMP TABLE t (v "+name+")")
				harness.Must(t, err)
				var c Column
				harness.Must(t, conn.QueryRow(t.Context(), `SELECT atttypid, attlen, typelem, atttypmod FROM pg_attribute JOIN pg_type ON oid = atttypid
					WHERE attrelid = 't'::regclass AND attnum = 1 AND `+EchoesSQL).Scan(&c.OID, &c.Length, &c.Element, &c.Modifier))
				codec, random, echoed := Codec{From: c.OID, To: c.Type, Modifier: c.Modifier, UTF8: true}, rand.New(rand.NewPCG(1, 0)), 0
				// try returns the binary form of what was stored.
				try := func(v []byte, in wire.Format) []byte {
					want := conn.PgConn().ExecParams(t.Context(), "INSERT INTO t VALUES ($1) RETURNING v, v", [][]byte{v}, nil, []int16{in}, []int16{wire.Text, wire.Binary}).Read()
					cell, encoded := codec.Encode(v, in, new([]byte))
					for out := wire.Text; encoded && out <= wire.Binary; out++ {
						if got, ok := c.AppendEcho([]byte("x"), cell, out, Zone{Name: "UTC"}); ok && want.Err == nil {
							if echoed++; !bytes.Equal(got[1:], want.Rows[0][out]) {
								t.Fatalf("%q in format %d: got %q, want %q", v, in, got[1:], want.Rows[0][out])
							}
						}
					}
					if want.Err != nil {
						return nil
					}
					return want.Rows[0][wire.Binary]
				}
				tries := *mutations / 3
				for n := range tries {
					if v := slices.Clone(try(mutate(random, seeds[n%len(seeds)]), wire.Text)); len(v) > 0 {
						v[random.IntN(len(v))] ^= 1 << random.IntN(8)
						try(v, wire.Binary)
					}
				}
				if echoed < tries/5 {
					t.Errorf("only %d values were echoed", echoed)
				}
			})
		}
	})
}
