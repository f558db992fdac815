package environ

import (
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
)

// Defaults is what RESET gives on a backend. Role is empty until they have been read.
type Defaults struct{ Role, Path, Name string }

// Read asks an idle backend.
func (d *Defaults) Read(line *relay.Line) error {
	rows, err := line.Ask(relay.Query{SQL: "SELECT pg_catalog.set_config('search_path', NULL, true), pg_catalog.set_config('role', NULL, true), " +
		"pg_catalog.set_config('application_name', NULL, true)"})
	for _, row := range rows {
		*d = Defaults{Path: row[0], Role: row[1], Name: row[2]}
	}
	return err
}
