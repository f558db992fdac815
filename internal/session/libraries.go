package session

import (
	"regexp"
	"strconv"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// A library's settings exist only once it is loaded. So each backend of a client loads those that the client may have.

// libraries has a function of each.
type libraries map[string]uint32

func (set *libraries) add(library string, function uint32) {
	if *set == nil {
		*set = libraries{}
	}
	(*set)[library] = function
}

func (s *session) noteLibraries(v *plain.Verdict) {
	for library, function := range v.Libraries() {
		s.libraries.add(library, function)
	}
}

// loadLibraries is for an idle backend. Validating a function in C loads its file, and unlike LOAD needs no superuser.
// A loss shows at the next exchange.
func (s *session) loadLibraries() {
	for library, oid := range s.libraries {
		if s.link.libraries[library] != 0 || s.hasUnknownSettingOf(library) {
			continue
		}
		function := strconv.FormatUint(uint64(oid), 10)
		if library == "plpgsql" {
			function = "plpgsql_call_handler"
		}
		if _, err := s.askShielded("SELECT fmgr_c_validator($1::regproc::oid)", function); err == nil {
			s.link.libraries.add(library, oid)
		} else if isRefusal(err) { // as when it has been dropped
			delete(s.libraries, library)
		}
	}
}

// librarySetting matches the names that those libraries define.
var librarySetting = regexp.MustCompile(`^(pg_trgm\.((strict_)?word_)?similarity_threshold|isn\.weak|` +
	`plpgsql\.(variable_conflict|print_strict_params|check_asserts|extra_warnings|extra_errors)|` +
	`postgis\.(gdal_(datapath|enabled_drivers|vsi_options)|enable_outdb_rasters))$`)

// hasUnknownSettingOf reports whether the client has any other setting with a library's prefix. Loading would drop that, and the
// client may have met only a namesake.
func (s *session) hasUnknownSettingOf(library string) bool {
	for name := range s.env.settings.All() {
		if prefix, _, custom := strings.Cut(name, "."); custom && strings.HasPrefix(library, prefix) && !librarySetting.MatchString(name) {
			return true
		}
	}
	return false
}
