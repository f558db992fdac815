package session

import (
	"fmt"
	"testing"
)

func TestDatabasesWithoutClientsAreForgotten(t *testing.T) {
	r := newRig(t)
	r.connect()
	used := r.catalog(r.login.Database)
	for i := range 10 * fewCatalogs {
		r.catalog(fmt.Sprint("dropped ", i))
	}
	if kept := r.catalog(r.login.Database) == used; !kept || len(r.catalogs) > 1+fewCatalogs {
		t.Errorf("%d databases are remembered; the one in use: %v", len(r.catalogs), kept)
	}
}
