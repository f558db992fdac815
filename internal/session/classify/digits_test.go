package classify

import (
	"strings"
	"testing"
)

func TestDigits(t *testing.T) {
	for text, want := range map[string]int{
		"": 0, "on": 0, "1.2.3": 0, "12 apples": 0, "100": 1, " -0.00120": 2, "1.234567e-3": 7, ".5ms": 1, "10.01 s": 4,
		strings.Repeat("12345", 100_000): 500_000,
	} {
		if got := Digits([]byte(text)); got != want {
			t.Errorf("%.20q: got %d", text, got)
		}
	}
}
