package operation

import (
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// postgres.js uses a connection until it is closed, so each answer would let it fail one more statement.
func TestDrainStopsAnsweringAClientThatIgnoresItsRefusals(t *testing.T) {
	client := drainAfterWideReply(t)
	wantDrainsRefusal(t, client.Query(insertEvent))
	wantDrainsRefusal(t, client.Query("SELECT 1")) // a pool's ping
	wantOnlyTheClose(t, client.Do(append(harness.Query(insertEvent), &pgproto3.Terminate{})))
}
