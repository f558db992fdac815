package backend

import (
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

func TestBarrierOfAReadOnlyRoleThatMayNotEmit(t *testing.T) {
	err := Barrier(func(sql string) error {
		switch {
		case strings.Contains(sql, "pg_logical_emit_message"):
			return wire.Errorf("42501", "permission denied")
		case !strings.HasPrefix(sql, "SET transaction_read_only = off;"):
			return wire.Errorf("25006", "read-only transaction")
		}
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}
