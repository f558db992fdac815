package login

import (
	"context"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/recent"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// Configuration remembers values of the server's configuration until its next reload. It is safe for concurrent use.
//
// A client from before ALTER ROLE .. SET goes on following the configuration for that setting. No newer backend can: it must
// be given the value at its login, which outranks a reload. So the client is ended once that value is out of date.
type Configuration struct {
	cache   recent.Cache[configuredKey, configured]
	reloads *Reloads
}

type configuredKey struct {
	name    string
	reloads uint64
}

type configured struct {
	value string
	known bool
}

// Runner runs an exchange on some backend.
type Runner func(exchange func(context.Context, *backend.Conn) error) error

// NewConfiguration takes the places in which to look, until one has no default that hides the value.
func NewConfiguration(reloads *Reloads, places ...Runner) *Configuration {
	c := &Configuration{reloads: reloads}
	c.cache.MaxAge, c.cache.Capacity = 24*time.Hour, maxProfiles
	c.cache.Load = func(key configuredKey) (read configured, err error) {
		for i := 0; i < len(places) && !read.known && err == nil; i++ {
			err = places[i](func(ctx context.Context, own *backend.Conn) (err error) {
				read.value, read.known, err = own.Configured(ctx, key.name)
				return err
			})
		}
		return read, err
	}
	return c
}

// Check returns ctx's error, or a FATAL one if conn may lack a reload that its client would have had directly.
func (c *Configuration) Check(ctx context.Context, login backend.Login, conn *backend.Conn) error {
	hidden, at := conn.Hidden(login)
	for name, given := range hidden.All() {
		if at.After(c.reloads.lastNoted()) {
			break
		}
		now, _ := c.cache.Get(ctx, configuredKey{name, c.reloads.count.Load()}) // a failure leaves it unknown
		if ctx.Err() != nil {
			return ctx.Err()
		} else if !now.known || now.value != given {
			e := wire.Fatalf("57P01", "terminating connection because it cannot follow the server's configuration for %q", name)
			e.Hint = "Its role or database has been given a default for that since it logged in. Connect again."
			return e
		}
	}
	return nil
}
