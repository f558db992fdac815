package merge

import (
	"testing"

	"pgcarpool/test/harness"
)

func TestMain(m *testing.M) { harness.UnitMain(m) }
