package main

import (
	"runtime/debug"
	"strings"
)

// latestRelease names a build that has no tag to go by. The Makefile reads this line.
const latestRelease = "v0.4.0"

// version is set by the Makefile.
var version string

// release falls back on what a plain "go build" records.
func release() string {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		return releaseOf(info.Main.Version)
	}
	return version
}

// releaseOf takes the module's version, which Go makes up if it finds no tag.
func releaseOf(module string) string {
	if made, ok := strings.CutPrefix(module, "v0.0.0-"); ok {
		_, commit, _ := strings.Cut(made, "-")
		return latestRelease + "+" + strings.ReplaceAll(commit, "+", "-")
	}
	if module == "" || module == "(devel)" {
		return latestRelease
	}
	return module
}
