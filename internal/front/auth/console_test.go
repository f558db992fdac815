package auth

import (
	"context"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// failingLookUp is a database whose password look-up fails.
type failingLookUp struct {
	authority
	Database
	down bool
	code string
}

func (f failingLookUp) Down() bool { return f.down }

func (f failingLookUp) lookUp(context.Context, string) (storedPassword, error) {
	return storedPassword{}, wire.Fatalf(f.code, "no look-up")
}

func TestRememberedPasswordStandsInOnlyWithoutAPrimary(t *testing.T) {
	for live, standsIn := range map[failingLookUp]bool{{code: "57P03"}: false, {down: true, code: "57P03"}: true, {down: true, code: "42501"}: false} {
		stored, err := orRemembered{live, &findings{stored: storedPassword{available: true}}, live}.lookUp(t.Context(), "admin")
		if stored.available != standsIn || (err == nil) != standsIn {
			t.Errorf("down is %t, and the look-up gets %s: got %+v, %v", live.down, live.code, stored, err)
		}
	}
}
