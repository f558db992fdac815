package merge

import (
	"maps"
	"strings"
	"sync/atomic"
	"time"
	"unique"

	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
	"github.com/pgcarpool/pgcarpool/internal/merge/value"
)

// zones is the offsets that rows have lately needed, as one run of the server gives them. With them a time without an offset
// can be copied, in company with those of other zones. A row that lacks one goes as text, under its own zone.
type zones struct {
	engine *Engine
	scope  unique.Handle[scope] // in which to ask
	server uint64               // its generation
	till   time.Duration

	spans  atomic.Pointer[map[spanKey]value.Span]
	misses atomic.Int32
	asking atomic.Bool
}

type spanKey struct {
	zone string
	id   value.SpanID
}

// A span costs the server as much as several flushes. So a node asks for one after so many rows have missed any, and for only so many in a lifetime.
const missesASpan, maxSpans = 16, 256

// zoneFor returns the client's zone, for a row that goes under a template.
func (c *Client) zoneFor(under *template) value.Zone {
	e, zone, now := c.engine, c.scopes.style.Zone(), c.row.arrived
	if zone.IsUTC() || zone.Name == "" || e.pool == nil || strings.Contains(zone.Name, ",") { // rules of its own could change the clocks at any time
		return zone
	}
	known, server := e.zones.Load(), e.pool.Generation()
	if known == nil || now > known.till || known.server != server {
		known = &zones{engine: e, scope: under.key.scope, server: server, till: now + lifetime}
		known.spans.Store(&map[spanKey]value.Span{})
		e.zones.Store(known)
	}
	zone.Spans = known
	return zone
}

// Span asks in the background for one that it lacks.
func (z *zones) Span(zone string, id value.SpanID) value.Span {
	spans, key := *z.spans.Load(), spanKey{zone, id}
	span, known := spans[key]
	if !known && len(spans) < maxSpans && z.misses.Add(1) >= missesASpan && z.asking.CompareAndSwap(false, true) {
		z.engine.spawn(func() { z.ask(key) })
	}
	return span
}

// ask keeps even a failure, after which such rows go as text.
func (z *zones) ask(key spanKey) {
	defer z.asking.Store(false)
	var span value.Span
	_ = z.engine.withBackend(z.engine.ctx, z.scope.Value(), func(b *flush.Backend) (err error) {
		if b.Run().Generation == z.server {
			span, err = b.Span(key.zone, key.id)
		}
		return err
	})
	spans := maps.Clone(*z.spans.Load())
	spans[key] = span
	z.spans.Store(&spans)
	z.misses.Store(0)
}
