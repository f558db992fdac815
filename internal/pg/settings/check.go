package settings

import (
	"strconv"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// ConnectionCheck is how often a busy backend looks at its socket. That leads to the node, so the setting is the node's:
// with a longer interval, a killed node's statement could commit in a later pause.
const ConnectionCheck = "client_connection_check_interval"

// ChecksOftenEnough reports whether a value of ConnectionCheck is known to be from a millisecond to the node's own second.
func ChecksOftenEnough(value string) bool {
	milliseconds, err := strconv.Atoi(strings.TrimSuffix(value, "ms"))
	return value == "1s" || err == nil && milliseconds >= 1 && milliseconds <= 1000
}

// RefuseConnectionCheck returns the error for any other value.
func RefuseConnectionCheck() *wire.Error {
	e := wire.Errorf("0A000", "pgcarpool does not let a client raise or turn off %s", ConnectionCheck)
	e.Detail = "The setting concerns the proxy's connection to the database. The proxy itself stops the statement of a client that has left."
	e.Hint = "Leave it alone, or give it a value from 1ms to 1s."
	return e
}
