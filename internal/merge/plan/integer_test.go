package plan

import (
	"testing"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

func TestNumericTooLargeForItsIntegerColumnIsDoubted(t *testing.T) {
	withNumeric := func(n *catalog.Names) {
		numeric := *n.Types[integer]
		numeric.OID, numeric.Length, n.Types[pgtype.NumericOID] = pgtype.NumericOID, -1, &numeric
	}
	_, binding, err := insert{params: []uint32{text, pgtype.NumericOID}, names: withNumeric}.build(t)
	if err != nil {
		t.Fatal(err)
	}
	codec := binding.Sources[1].Codec
	for literal, want := range map[string]bool{"12.5": true, "9223372036854775808": false, "-99999999999999999999": false} {
		if cell, ok := codec.Encode([]byte(literal), wire.Text, new([]byte)); !ok || codec.Plausible(cell) != want {
			t.Errorf("%s: want plausible to be %t", literal, want)
		}
	}
}
