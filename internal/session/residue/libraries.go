package residue

import (
	"iter"
	"regexp"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// A library's settings exist only once it is loaded. So each backend of a client loads those that the client may have.

// libraries has a function of each.
type libraries map[string]uint32

// NoteLibraries takes a statement that the client is about to run.
func (c *Client) NoteLibraries(v *plain.Verdict) {
	for library, function := range v.Libraries() {
		put(&c.libraries, library, function)
	}
}

// ForgetLibrary is for one that the server no longer loads, as when it has been dropped.
func (c *Client) ForgetLibrary(library string) { delete(c.libraries, library) }

// NoteLoaded takes a library that the backend has been made to load.
func (b *Backend) NoteLoaded(library string, function uint32) { put(&b.libraries, library, function) }

// Unloaded yields the libraries that the backend must load for a client with some settings, each with a function of its.
func (b *Backend) Unloaded(c *Client, values settings.Set) iter.Seq2[string, uint32] {
	return func(yield func(string, uint32) bool) {
		for library, function := range c.libraries {
			if b.libraries[library] == 0 && !hasUnknownSetting(values, library) && !yield(library, function) {
				return
			}
		}
	}
}

// librarySetting matches the names that those libraries define.
var librarySetting = regexp.MustCompile(`^(pg_trgm\.((strict_)?word_)?similarity_threshold|isn\.weak|` +
	`plpgsql\.(variable_conflict|print_strict_params|check_asserts|extra_warnings|extra_errors)|` +
	`postgis\.(gdal_(datapath|enabled_drivers|vsi_options)|enable_outdb_rasters))$`)

// hasUnknownSetting reports whether any other setting has a library's prefix. Loading would drop that, and the
// client may have met only a namesake.
func hasUnknownSetting(values settings.Set, library string) bool {
	for name := range values.All() {
		if prefix, _, custom := strings.Cut(name, "."); custom && strings.HasPrefix(library, prefix) && !librarySetting.MatchString(name) {
			return true
		}
	}
	return false
}
