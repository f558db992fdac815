package carry

import (
	_ "embed"
	"encoding/hex"
	"maps"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/plain"
)

//go:embed customs.sql
var customsSQL string

// Customs is the custom settings that one database's definitions name, and those that its clients' statements have read.
// The server cannot list those that a session has, so a sweep asks for these. All are in UTF8. It is safe for concurrent use.
type Customs struct {
	mu      sync.RWMutex
	names   []string
	version string
	read    plain.Moment
	asked   map[string]bool
}

// Names returns, in order, those that the definitions have had since a moment, and any earlier ones. After an error there may be more.
func (c *Customs) Names(ask catalog.Ask, since plain.Moment) ([]string, error) {
	c.mu.RLock()
	names, version, due := c.names, c.version, c.read <= since
	c.mu.RUnlock()
	if !due {
		return names, nil
	}
	moment := plain.Now()
	rows, err := ask(customsSQL, version)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.names = slices.Clone(c.names) // callers keep the old list
	for _, row := range rows {
		if row[0] == "version" {
			c.version, c.read = row[1], moment
		} else if name, _ := hex.DecodeString(row[1]); mayBeName(string(name)) {
			c.names = append(c.names, settings.FoldName(string(name)))
		}
	}
	slices.Sort(c.names)
	c.names = slices.Compact(c.names)
	return c.names, err
}

// mayBeName reports whether a text is safe to ask for, and could be a custom setting's name.
func mayBeName(text string) bool {
	notOfName := func(r rune) bool {
		return r < utf8.RuneSelf && !strings.ContainsRune("._$", r) && (r < 'a' || r > 'z') && (r < '0' || r > '9')
	}
	return settings.IsCustom(text) && utf8.ValidString(text) && !strings.ContainsFunc(settings.FoldName(text), notOfName)
}

// NoteAsked takes the names that a statement may read. It keeps the first few.
func (c *Customs) NoteAsked(names []string) {
	const most, longest = 1024, 128
	for _, name := range names {
		c.mu.RLock()
		skip := c.asked[name] || len(c.asked) >= most
		c.mu.RUnlock()
		if skip || len(name) > longest || !mayBeName(name) || !sqltext.IsASCII([]byte(name)) { // the server's encoding may lack any other
			continue
		}
		c.mu.Lock()
		if c.asked == nil {
			c.asked = map[string]bool{}
		}
		c.asked[name] = true
		c.mu.Unlock()
	}
}

// Asked returns those.
func (c *Customs) Asked() []string {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return slices.Collect(maps.Keys(c.asked))
}
