package sqltext

import (
	"math/rand/v2"
	"testing"
)

func TestClockWordsAreFoundAsByFollowingEveryWord(t *testing.T) {
	pieces := []string{"now", "N", "o", "W", "to", "day", "DAY", "morrow", "yester", "d", "ay", `"`, `\`, " ", "1", "_", "é", "\x0e"}
	random := rand.New(rand.NewPCG(1, 2))
	for range 200_000 {
		var value []byte
		for range random.IntN(9) {
			value = append(value, pieces[random.IntN(len(pieces))]...)
		}
		if want := findClockWord(value, false) || findClockWord(value, true); HasClockWord(value) != want {
			t.Fatalf("%q: want %v", value, want)
		}
	}
}
