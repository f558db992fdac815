package auth

import (
	"context"
	"testing"

	"pgcarpool/internal/pg/wire"
)

// failingLookUp is a database whose password look-up fails.
type failingLookUp struct {
	authority
	Database
	down bool
}

func (f failingLookUp) Down() bool { return f.down }

func (failingLookUp) lookUp(context.Context, string) (storedPassword, error) {
	return storedPassword{}, wire.Fatalf("57P03", "no look-up")
}

func TestRememberedPasswordStandsInOnlyWithoutAPrimary(t *testing.T) {
	for _, down := range []bool{false, true} {
		live := failingLookUp{down: down}
		stored, err := orRemembered{live, &findings{stored: storedPassword{available: true}}, live}.lookUp(t.Context(), "admin")
		if stored.available != down || (err == nil) != down {
			t.Errorf("down is %t: got %+v, %v", down, stored, err)
		}
	}
}
