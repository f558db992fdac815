package operation

import (
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestProxysOwnLoginHasOneRowInShowPools(t *testing.T) {
	t.Parallel()
	s, own := newSite(t), harness.Newest(t).Admin()
	client := s.proxied
	client.Database, client.User = own.Database, own.User
	client.Dial(t)

	login := own.Database + "|" + own.User
	wantRows(t, slices.DeleteFunc(s.show(t, "POOLS", "database", "user"), func(row string) bool { return row != login }), login)
}
