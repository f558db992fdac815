package contain

import (
	"errors"
	"log/slog"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
)

func TestPanicsAreLoggedAndCountedByPlace(t *testing.T) {
	var logged strings.Builder
	reg, log := prometheus.NewRegistry(), slog.New(slog.NewTextHandler(&logged, nil))
	for range 2 {
		if err := At("flush", reg, log).Run(func() { panic("a bug") }); !errors.Is(err, ErrPanic) {
			t.Errorf("work that panicked gave %v", err)
		}
	}
	if err := At("plan", reg, log).Run(func() {}); err != nil {
		t.Errorf("work that returned gave %v", err)
	}

	if err := testutil.GatherAndCompare(reg, strings.NewReader(`
# HELP pgcarpool_panics_total Bugs in pgcarpool that were contained.
# TYPE pgcarpool_panics_total counter
pgcarpool_panics_total{place="flush"} 2
pgcarpool_panics_total{place="plan"} 0
`)); err != nil {
		t.Error(err)
	}
	if text := logged.String(); !strings.Contains(text, `place=flush panic="a bug"`) || !strings.Contains(text, "contain_test.go") {
		t.Errorf("the log lacks the place, the cause or the stack:\n%s", text)
	}
}
