package listen

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

func body(channel, payload string) []byte {
	return fmt.Appendf(nil, "\x00\x00\x00\x01%s\x00%s\x00", channel, payload)
}

// The hub has all on the kept channel. The backend has a last part of those, at times with gaps, and all on the new one.
func TestJoinGivesEachNotificationOnceWhereverItWasKept(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var hub, backend stream
		var early, late []byte
		size, gaps, count := 1<<random.IntN(14), seed%2 == 0, random.IntN(300)
		for i, from := 0, random.IntN(count+1); i < count; i++ {
			channel, payload := "kept", fmt.Sprint(i)
			if !gaps { // where the same one comes again, only its place tells them apart
				payload = fmt.Sprint(random.IntN(3))
			}
			reaches := i >= from && (!gaps || random.IntN(4) > 0)
			if reaches && random.IntN(2) == 0 {
				channel = "new"
			}
			n := wire.Append(nil, wire.MsgNotificationResponse, body(channel, payload))
			if channel == "kept" {
				hub.last = append(hub.last, n...)
			}
			if reaches {
				backend.last, late = append(backend.last, n...), append(late, n...)
			} else {
				early = append(early, n...)
			}
			hub.spill(size)
			backend.spill(size)
			if len(hub.last) >= size || len(backend.last) >= size {
				t.Fatalf("seed %d: %d and %d bytes stay in memory", seed, len(hub.last), len(backend.last))
			}
		}
		var got []byte
		err := join(&hub, &backend, func(n notification) error {
			got = append(got, n...)
			return nil
		})
		if want := slices.Concat(early, late); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("seed %d: got %q, %v, want %q", seed, got, err, want)
		}
		hub.free()
		backend.free()
	}
}

func TestOnlyABackendWithoutADiskOverflows(t *testing.T) {
	folder := t.TempDir()
	notFolder := filepath.Join(folder, "file")
	if err := os.WriteFile(notFolder, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for home, overflows := range map[string]bool{folder: false, notFolder: true} {
		t.Setenv("XDG_STATE_HOME", home)
		ch, large := Channels{Lent: []string{"kept"}, Answered: true}, body("new", fmt.Sprintf("%7000d", 0))
		for range 2 * maxInMemory / len(large) {
			ch.receive(large, 0, 0)
		}
		if ch.received.overflowed() != overflows || ch.Received() > maxInMemory+2*len(large) {
			t.Errorf("in %s: %d bytes are in memory", home, ch.Received())
		}
		ch.Forget()
	}
}
