//go:build packaging

package packaging

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

var (
	code        = regexp.MustCompile("(?s)```.*?```")
	link        = regexp.MustCompile(`\]\(([^):\s]+)\)`) // a colon would make it a URL
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
)

func TestLinksInTheSourceLeadSomewhere(t *testing.T) { checkLinks(t, "../..") }

// checkLinks follows the relative links of the pages in root, and in its changelog, docs and journal.
func checkLinks(t *testing.T, root string) {
	t.Helper()
	followed := 0
	for _, dir := range []string{".", "changelog", "docs", "journal"} {
		pages, err := filepath.Glob(filepath.Join(root, dir, "*.md"))
		harness.Must(t, err)
		for _, page := range pages {
			for _, match := range link.FindAllStringSubmatch(prose(t, page), -1) {
				followed++
				if !leadsSomewhere(t, page, match[1]) {
					t.Errorf("%s: the link to %s is broken", page, match[1])
				}
			}
		}
	}
	if followed == 0 {
		t.Errorf("%s has no links", root)
	}
}

func leadsSomewhere(t *testing.T, page, target string) bool {
	file, anchor, _ := strings.Cut(target, "#")
	if file != "" {
		page = filepath.Join(filepath.Dir(page), file)
	}
	if _, err := os.Stat(page); err != nil || anchor == "" {
		return err == nil
	}
	return slices.ContainsFunc(heading.FindAllStringSubmatch(prose(t, page), -1), func(match []string) bool {
		return anchor == strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-")
	})
}

func prose(t *testing.T, page string) string {
	text, err := os.ReadFile(page)
	harness.Must(t, err)
	return code.ReplaceAllString(string(text), "")
}
