package value

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// onlySpan stands for all spans of all zones.
type onlySpan Span

func (s onlySpan) Span(string, SpanID) Span { return Span(s) }

// Each zone is tried around one change of its clocks, as local time and as an instant.
func TestServerAgreesOnLocalTimes(t *testing.T) {
	changes := map[string]string{
		"Europe/Berlin": "2025-10-26 01:00", "America/Los_Angeles": "2025-03-09 10:00", "Australia/Lord_Howe": "2025-04-05 15:00",
		"Pacific/Apia": "2011-12-30 10:00", "Pacific/Kwajalein": "1969-09-30 13:00", "Africa/Monrovia": "1972-01-07 00:44",
		"America/St_Johns": "2006-10-29 02:31", "Antarctica/Troll": "2040-03-25 01:00", "Asia/Kolkata": "1905-12-31 18:38", "AAA3BBB": "2025-11-02 04:00",
	}
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		conn, random := pg.Admin().With("DateStyle", "ISO, DMY").Pgx(t), rand.New(rand.NewPCG(1, 1))
		for name, when := range changes {
			change, err := time.Parse("2006-01-02 15:04", when)
			harness.Must(t, err)
			id, samples := spanOf(change.UnixMicro()-serverEpoch*1e6), []int64(nil)
			_, err = conn.Exec(t.Context(), "SELECT set_config('TimeZone', $1, false)", name)
			harness.Must(t, err)
			harness.Must(t, conn.QueryRow(t.Context(), "SELECT array_agg(extract(timezone FROM $1::timestamptz + n * interval '1h')::int8 ORDER BY n) FROM generate_series(0, $2 - 1) n",
				time.UnixMicro(id.FirstSample()+serverEpoch*1e6), SpanSamples).Scan(&samples))
			zone, column := Zone{name, onlySpan(NewSpan(id, samples))}, Column{Type{OID: pgtype.TimestamptzOID, Length: 8}, -1}
			const tries = 300
			read, written := 0, 0
			for n := range tries {
				reach := []time.Duration{16 * time.Hour, 20 * 24 * time.Hour}[n%2]
				text := change.Add(time.Duration(random.Int64N(int64(2*reach)))-reach).AppendFormat(nil, TimestampLayout)
				result := conn.PgConn().ExecParams(t.Context(), "SELECT $1::timestamptz, $1", [][]byte{text}, nil, nil, []int16{wire.Binary, wire.Text}).Read()
				harness.Must(t, result.Err)
				want := result.Rows[0]
				if cell := zone.Read(Cell{text, wire.Text}, new([]byte)); cell.Format == wire.Binary {
					if read++; !bytes.Equal(cell.Bytes, want[0]) {
						t.Errorf("%s in %s is read as %x, not %x", text, name, cell.Bytes, want[0])
					}
				}
				if got, ok := column.AppendEcho(nil, Cell{want[0], wire.Binary}, wire.Text, zone); ok {
					if written++; !bytes.Equal(got, want[1]) {
						t.Errorf("%s in %s is written as %s", want[1], name, got)
					}
				}
			}
			if slices.Min(samples) == slices.Max(samples) || min(read, written) < tries/5 || max(read, written) == tries {
				t.Errorf("%s: %d were read and %d written, with offsets from %d to %d", name, read, written, slices.Min(samples), slices.Max(samples))
			}
		}
	})
}
