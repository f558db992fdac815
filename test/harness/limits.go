package harness

import (
	_ "embed"
	"os"
	"strings"
	"testing"
)

// patientLimits are a Proxy's unless its test gives others. Under the defaults a node rightly merges less when the machine
// stalls, so no test could demand that rows merge. Package merge tests the defaults on a fake clock.
var patientLimits = strings.Fields(patientEnv)

//go:embed patient.env
var patientEnv string // test/known reads it too

// UsersLimits gives every Proxy the users' limits. It suits tests that compare answers, and cannot demand that a row merges.
var UsersLimits = os.Getenv("PGCARPOOL_TEST_USERS_LIMITS") != ""

// noPredecessor spares the first PAUSE of a Proxy's first start its wait for a killed node's statements.
const noPredecessor = "PGCARPOOL_ORPHAN_WAIT=0s"

// OutwaitLocks are the flags for a test that holds no lock and counts merged rows. Its flushes then outwait each other's locks.
var OutwaitLocks = []string{"--flush-lock-wait", "20s"}

// Merges reports whether a flush stores the one row that insert sends.
func (p *Proxy) Merges(t testing.TB, insert func()) bool {
	t.Helper()
	before := p.Metrics(t)
	insert()
	return p.Metrics(t).Since(before).Inserts("merged") == 1
}
