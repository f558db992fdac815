package main

import (
	"os"
	"regexp"
	"testing"
)

func TestBuildWithoutATagNamesTheRelease(t *testing.T) {
	for module, want := range map[string]string{
		"(devel)":                                  latestRelease,
		"v0.0.0-20270110103000-13545dbe0123":       latestRelease + "+13545dbe0123",
		"v0.0.0-20270110103000-13545dbe0123+dirty": latestRelease + "+13545dbe0123-dirty",
		"v1.2.3": "v1.2.3",
	} {
		if got := releaseOf(module); got != want {
			t.Errorf("%s is called %s, want %s", module, got, want)
		}
	}
}

func TestChangelogAndChartNameTheSameRelease(t *testing.T) {
	for file, line := range map[string]string{"CHANGELOG.md": `## ([0-9.]+)`, "packaging/helm/Chart.yaml": `version: (.+)`} {
		text, err := os.ReadFile("../../" + file)
		if err != nil {
			t.Fatal(err)
		}
		if found := regexp.MustCompile(`(?m)^` + line).FindSubmatch(text); found == nil || "v"+string(found[1]) != latestRelease {
			t.Errorf("%s has %q, want %s", file, found, latestRelease)
		}
	}
}
