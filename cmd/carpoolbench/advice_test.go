package main

import (
	"path/filepath"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestAdviceIsHeldAgainstARunAndRefitted(t *testing.T) {
	samples := filepath.Join(t.TempDir(), "runs.json")
	const line = `run:--workflows=1000: [\d.]+ to [\d.]+; CPU .*, rate .*\nof 1 ranges, `
	carpoolbench(t, `^`+line, "advice", "run:--workflows=1000", "--samples", samples, "--clients=8", "--direct=4", "--warm-up=200ms", "--duration=1s", "--binary", harness.Binary(t))
	carpoolbench(t, `^Quickest: .*\n`+line, "advice", "--fit", "--samples", samples)
}
