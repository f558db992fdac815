package spill

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"
)

func TestBacklogKeepsItsOrderAndItsBounds(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, hangsUp := range []bool{false, true} {
		disk, want := &Disk{Folder: t.TempDir(), Each: 1 << 20, Most: 1 << 30}, []byte("first")
		client, to := io.Pipe()
		b := disk.Start(to, want)
		for {
			p := make([]byte, 1+random.Uint64()%(3*piece))
			if _, _ = random.Read(p); !b.Append(p) {
				break
			}
			want = append(want, p...)
		}
		if held := disk.held.Load(); held > disk.Each || held < disk.Each-3*piece {
			t.Errorf("it holds %d bytes", held)
		}
		got := make([]byte, len(want))
		if hangsUp {
			client.Close()
		} else if _, err := io.ReadFull(client, got); err != nil || !bytes.Equal(got, want) {
			t.Errorf("the client has read other bytes: %v", err)
		}
		if <-b.Done(); (b.Err() != nil) != hangsUp || b.Append(want[:1]) || disk.held.Load() != 0 {
			t.Errorf("it has ended with %v, and holds %d bytes", b.Err(), disk.held.Load())
		}
	}
}
