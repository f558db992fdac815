package output

import (
	"bytes"
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

func TestWideRowIsWellFormedWhereverItIsCut(t *testing.T) {
	row := wire.AppendDataRow(nil, [][]byte{[]byte("first"), nil, {}, []byte("the last")})
	for _, message := range [][]byte{row, wire.Append(nil, wire.MsgCopyData, []byte("some data"))} {
		for cut := 1; cut <= len(message); cut++ {
			var out bytes.Buffer
			w := wideRow{to: &out}
			for piece := range slices.Chunk(message[:cut], 3) {
				if _, err := w.Write(piece); err != nil {
					t.Fatal(err)
				}
			}
			if err := w.fill(); err != nil || out.Len() != len(message) && (out.Len() > 0 || cut >= wire.HeaderLen+2) {
				t.Fatalf("cut at %d: %q, %v", cut, out.Bytes(), err)
			}
			if cut == len(message) && !bytes.Equal(out.Bytes(), message) {
				t.Fatalf("a whole message became %q", out.Bytes())
			}
			if out.Len() > 0 && message[0] == wire.MsgDataRow {
				if values, err := wire.DecodeDataRow(nil, out.Bytes()[wire.HeaderLen:]); err != nil || len(values) != 4 {
					t.Fatalf("cut at %d: %q, %v", cut, values, err)
				}
			}
		}
	}
}
