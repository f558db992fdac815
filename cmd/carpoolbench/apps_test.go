package main

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestAppsPrintALineEach(t *testing.T) {
	carpoolbench(t, `\napi +1 +\d.*\norm +1 +\d.*\ngateway +1 +\d.*\nx direct: geometric mean of 3 .*\n$`, "apps", "api", "orm", "gateway", "--binary", harness.Binary(t),
		"--cores=2", "--clients=32", "--backends=8", "--accounts=1000", "--rounds=1", "--warm-up=0s", "--duration=500ms")
}
