package plan

import (
	"maps"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
)

// A notice has an owner only in a statement of its row's own, and a flush cannot wait to see whether one comes: a paused
// node would hold its keys meanwhile. So what may send one is found beforehand.

// quietExtensions send no notice while a row is stored, by their source, except in the functions that catalog calls Unsafe.
var quietExtensions = []string{
	"bloom", "btree_gin", "btree_gist", "citext", "cube", "earthdistance", "fuzzystrmatch", "hstore", "intarray", "isn", "ltree", "moddatetime",
	"pg_trgm", "pgcrypto", "seg", "uuid-ossp", "vector",
}

// vetExtensions refuses all other code in C. A type's input would send its notice with the wrong context even in a row's own statement.
func (b *builder) vetExtensions() {
	vet := b.vetExtension
	for _, extension := range b.Table.Extensions {
		vet(extension)
	}
	for _, oid := range slices.Sorted(maps.Keys(b.Names.Types)) {
		vet(b.Names.Types[oid].Extension)
	}
	absent := func(oid uint32) bool { return oid >= catalog.FirstUserOID && b.Names.Types[oid] == nil }
	for _, f := range b.Names.Functions {
		// Every namesake of an operator is listed, and every cast from text. Those for another type cannot be meant.
		if f.Asked != "" || !slices.ContainsFunc(f.Types, absent) {
			vet(f.Extension)
		}
	}
}

func (b *builder) vetExtension(extension string) {
	if extension != "" && !slices.Contains(quietExtensions, extension) && !slices.Contains(b.QuietExtensions, extension) {
		b.note(refuse("If its notices may be lost, name it in quiet-extensions.", "it may run code of %s, which could send a notice", extension))
	}
}

// noteNotices gives each row a statement of its own, if built-in code may send it a notice.
func (b *builder) noteNotices() {
	b.plan.OwnOnly = b.plan.OwnOnly || slices.ContainsFunc(b.Names.Functions, func(f catalog.Function) bool { return warnsOfLongWords(f.Name) })
}

// MayNotice reports whether built-in code or an index's may send a notice while a row is stored.
func (in *Input) MayNotice() bool {
	return len(in.Table.Extensions) > 0 || slices.ContainsFunc(in.Names.Functions, func(f catalog.Function) bool { return warnsOfLongWords(f.Name) })
}

func warnsOfLongWords(function string) bool { return strings.HasSuffix(function, "to_tsvector") }
