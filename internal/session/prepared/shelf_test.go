package prepared

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"
)

func leave(all *Statements, text []byte) {
	all.Put(nil, &Statement{SQL: bytes.Clone(text), Bound: true})
	all.Trim()
}

// Each client has more than its share of the shelf, and replaces, restores, drops or uses its statement.
func TestUnnamedStatementOutlastsOthers(t *testing.T) {
	shelf := &Shelf{Folder: t.TempDir(), patience: time.Hour}
	var clients sync.WaitGroup
	for seed := range byte(4) {
		clients.Go(func() {
			source := rand.NewChaCha8([32]byte{seed})
			chance, all, texts := rand.New(source), make([]Statements, 8), make([][]byte, 8)
			for step := range 24 {
				i := step % len(all)
				c := &all[i]
				if c.Shelf = shelf; texts[i] != nil && chance.IntN(3) > 0 {
					c.Put(nil, c.Put(nil, new(Statement))) // as for a Parse that is skipped
					c.Trim()
					if st := c.Get(nil); st == nil || !bytes.Equal(st.SQL, texts[i]) {
						t.Errorf("seed %d, step %d: the text has changed", seed, step)
					}
				}
				texts[i] = make([]byte, 1<<20+chance.IntN(2<<20))
				_, _ = source.Read(texts[i]) // it cannot fail
				leave(c, texts[i])
			}
			for i := range all {
				all[i].Close()
			}
		})
	}
	clients.Wait()
	for open := true; open; time.Sleep(time.Millisecond) { // the file goes with its last text
		shelf.cellar.mu.Lock()
		open = shelf.cellar.file != nil
		shelf.cellar.mu.Unlock()
	}
	if shelf.size != 0 {
		t.Errorf("%d bytes are left", shelf.size)
	}
}

func TestUnnamedStatementIsLostWithoutADisk(t *testing.T) {
	file := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(file, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	shelf := &Shelf{Folder: file, patience: time.Hour}
	first, second := Statements{Shelf: shelf}, Statements{Shelf: shelf}
	leave(&first, make([]byte, maxShelved))
	leave(&second, make([]byte, maxShelved))
	if first.Get(nil) != nil || len(second.Get(nil).SQL) != maxShelved {
		t.Error("the wrong statement is left")
	}
}
