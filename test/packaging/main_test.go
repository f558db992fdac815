//go:build packaging

package packaging

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestMain(m *testing.M) { harness.IsolatedMain(m) }
