package status

import (
	"cmp"
	"strings"
	"sync"
	"time"
)

// maxCauses bounds the objects that are told apart in the log and the metric.
const maxCauses = 100

// causes is the objects that have made owners, and when each was last logged.
type causes struct {
	mu     sync.Mutex
	logged map[string]time.Time
}

// note returns the label of an object, and whether it is time to log it again.
func (c *causes) note(object string) (label string, due bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.logged == nil {
		c.logged = map[string]time.Time{}
	}
	if _, known := c.logged[object]; !known && len(c.logged) >= maxCauses {
		object = "other"
	}
	if due = time.Since(c.logged[object]) >= time.Minute; due {
		c.logged[object] = time.Now()
	}
	return object, due
}

// CountOwner takes the object that has made a client an owner, or "". It reports whether it is time to log that object again.
func (m *Metrics) CountOwner(object string) (due bool) {
	label, due := m.causes.note(strings.ToValidUTF8(cmp.Or(object, "statement"), "?"))
	m.owners.WithLabelValues(label).Inc()
	return due
}
