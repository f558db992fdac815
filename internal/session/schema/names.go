package schema

import "github.com/pgcarpool/pgcarpool/internal/pg/settings"

// maxUsualNames bounds those that a Database remembers. Past it, they are forgotten.
const maxUsualNames = 64

// NoteUsualNames takes the custom settings that a client's transaction has made locally.
func (d *Database) NoteUsualNames(names []string) {
	all, count := d.UsualNames(), 0
	for range all.All() {
		count++
	}
	if count > maxUsualNames {
		all = settings.Set{}
	}
	for _, name := range names[:min(len(names), maxUsualNames)] {
		all = all.With(name, "")
	}
	d.usualNames.Store(&all) // it is a hint, so a race may lose some
}

// UsualNames returns those that clients have lately made so.
func (d *Database) UsualNames() settings.Set {
	if names := d.usualNames.Load(); names != nil {
		return *names
	}
	return settings.Set{}
}
