package catalog

import (
	"bytes"
	"crypto/sha256"
	"runtime"
	"slices"
	"sync"
	"weak"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// reading is a decoded answer of tableSQL. A table may have thousands of forms, whose plans all share one.
type reading struct {
	Table
	Timescale bool // the extension is installed
	size      int  // of the answer
}

// readings has a weak pointer to each, by the hash of its answer.
var readings sync.Map

func readingOf(text []byte) (*reading, error) {
	key := sha256.Sum256(text)
	if kept, ok := readings.Load(key); ok {
		if r := kept.(weak.Pointer[reading]).Value(); r != nil {
			return r, nil
		}
	}
	r := &reading{size: len(text)}
	if err := decode(text, r); err != nil {
		return nil, err
	}
	slices.Sort(r.Kin) // the database may have another encoding
	for i := range r.Columns {
		r.Columns[i].TypeSQL = sqltext.QualifyType(r.Columns[i].TypeSQL)
	}
	text = text[:bytes.LastIndex(text, []byte(`"indexed"`))] // which comes last
	r.Fingerprint, r.Expressions = sha256.Sum256(text), distinct(r.Expressions)
	rows := r.Version[len(r.Context()):]
	r.Substance = sha256.Sum256(bytes.Replace(text, []byte(rows), nil, 1))

	kept := weak.Make(r)
	readings.Store(key, kept)
	runtime.AddCleanup(r, func(key [sha256.Size]byte) { readings.CompareAndDelete(key, kept) }, key)
	return r, nil
}

// Weight estimates the bytes of the lists that t shares.
func (t *Table) Weight() int {
	if t.reading == nil {
		return 0
	}
	return t.reading.size
}
