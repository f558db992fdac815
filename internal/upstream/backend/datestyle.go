package backend

import (
	"maps"
	"regexp"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
)

// DateStyle is a style and an order. A login that gives only one, as JDBC's does, gets the other from the server's
// configuration of that moment, and keeps it through reloads. So backends that start at different times could differ.

var (
	wholeDateStyle = regexp.MustCompile(`(?i)^\s*(iso|sql|postgres|german)\s*,\s*(ymd|dmy|mdy)\s*$`)
	dateOptions    = regexp.MustCompile(`(?i:datestyle)=|(^|\s)-[bEFOPT]*e`)
)

// PartialDateStyle returns the startup parameters that decide a login's DateStyle, if they may leave a part of it to the server.
func (d *Dialer) PartialDateStyle(login Login) (deciding settings.Startup, partial bool) {
	params := startupParams(d.target.Load(), login, settings.Set{}, 0)
	if !dateOptions.MatchString(params[settings.Options]) {
		delete(params, settings.Options)
	}
	maps.DeleteFunc(params, func(name, _ string) bool {
		return name != settings.Options && settings.FoldName(name) != settings.DateStyle
	})
	if len(params) == 0 && login.Defaults != nil {
		if value, set := login.Defaults.Set().Get(settings.DateStyle); set {
			params[settings.DateStyle] = value
		}
	}
	deciding = settings.WholeStartup(params)
	value, _ := deciding.Settings().Get(settings.DateStyle)
	return deciding, len(params) > 0 && !wholeDateStyle.MatchString(value)
}
