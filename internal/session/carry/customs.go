package carry

import (
	_ "embed"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/plain"
)

//go:embed customs.sql
var customsSQL string

// Customs is the custom settings that one database's definitions name. The server cannot list those that a session has,
// so a sweep asks for these. It is safe for concurrent use.
type Customs struct {
	mu      sync.Mutex
	names   []string
	version string
	read    plain.Moment
	next    time.Time // until which they are not read again
}

// A search that takes longer than cheapSearch is repeated so seldom that it keeps a backend busy for one part in searchShare.
const (
	cheapSearch = 20 * time.Millisecond
	searchShare = 20
)

// Names returns those that the definitions have had since a moment, and any earlier ones. After an error there may be more.
func (c *Customs) Names(ask catalog.Ask, since plain.Moment) ([]string, error) {
	c.mu.Lock()
	names, version, due := c.names, c.version, c.read <= since && time.Now().After(c.next)
	c.mu.Unlock()
	if !due {
		return names, nil
	}
	began, moment := time.Now(), plain.Now()
	rows, err := ask(customsSQL, version)
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(rows) == 1 { // the version alone, which is what the next search will cost
		c.next = time.Now().Add(searchShare * (time.Since(began) - cheapSearch))
	}
	c.names = slices.Clone(c.names) // callers keep the old list
	for _, row := range rows {
		switch what, text := row[0], row[1]; what {
		case "version":
			c.version, c.read = text, moment
		case "constant":
			c.add(constantText(text))
		default:
			c.add(text)
		}
	}
	slices.Sort(c.names)
	c.names = slices.Compact(c.names)
	return c.names, err
}

func (c *Customs) add(name string) {
	notOfName := func(r rune) bool { return r != '.' && r != '_' && (r < 'a' || r > 'z') && (r < '0' || r > '9') }
	name = settings.FoldName(name)
	if settings.IsCustom(name) && !strings.ContainsFunc(name, notOfName) {
		c.names = append(c.names, name)
	}
}

// constantText reads a constant of type text from its bytes, as a parsed definition lists them.
func constantText(numbers string) string {
	const header = 4
	var text []byte
	for _, number := range strings.Fields(numbers)[header:] {
		n, _ := strconv.Atoi(number)
		text = append(text, byte(n))
	}
	return string(text)
}
