package merge

import (
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
)

// memo keeps the catalog's recent answers, so that the forms of one table do not each read its facts.
// Old facts are safe: a study ends by comparing the table's version, and each flush checks the rest.
type memo struct {
	mu      sync.Mutex
	answers map[question]answer
	bytes   int
	began   time.Duration
}

type question struct {
	scope      scope
	recoveries uint64
	sql, param string
}

type answer struct {
	text  []byte
	asked time.Duration
}

const (
	memoLasts = 10 * time.Second
	memoBytes = 8 << 20
)

// over returns query with its answers kept. It gives a kept one only if that was asked for since the given time.
func (m *memo) over(query catalog.Query, s scope, recoveries uint64, now, since time.Duration) catalog.Query {
	return func(sql, param string) ([]byte, error) {
		q := question{s, recoveries, sql, param}
		m.mu.Lock()
		if m.answers == nil || now > m.began+memoLasts || m.bytes > memoBytes {
			m.answers, m.bytes, m.began = map[question]answer{}, 0, now
		}
		kept := m.answers[q]
		m.mu.Unlock()
		if kept.text != nil && kept.asked >= since {
			return kept.text, nil
		}
		text, err := query(sql, param)
		m.mu.Lock()
		defer m.mu.Unlock()
		if delete(m.answers, q); err == nil && string(text) != "null" { // a missing table has no version to compare
			m.answers[q], m.bytes = answer{text, now}, m.bytes+len(param)+len(text)
		}
		return text, err
	}
}
