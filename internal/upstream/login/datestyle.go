package login

import (
	"context"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/recent"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// DateStyles remembers how the server completes a partial DateStyle. Only a reload changes that. It is safe for concurrent use.
type DateStyles struct {
	cache   recent.Cache[dateStyleKey, string]
	reloads *Reloads
}

type dateStyleKey struct {
	login   backend.Login // with only the parameters that decide it
	reloads uint64
}

// NewDateStyles takes a function that returns the DateStyle of a new backend.
func NewDateStyles(reloads *Reloads, read func(backend.Login) (string, error)) *DateStyles {
	d := &DateStyles{reloads: reloads}
	d.cache.MaxAge, d.cache.Capacity = 24*time.Hour, maxProfiles
	d.cache.Load = func(key dateStyleKey) (string, error) { return read(key.login) }
	return d
}

// Get returns the DateStyle that a login with these parameters gets since the latest known reload.
func (d *DateStyles) Get(ctx context.Context, login backend.Login, deciding settings.Startup) (string, error) {
	return d.cache.Get(ctx, dateStyleKey{backend.Login{Database: login.Database, User: login.User, Startup: deciding}, d.reloads.count.Load()})
}
