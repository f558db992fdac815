package conninfo

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// addService adds the values of the service from the first file that has it. libpq's last resort is a folder
// that is fixed when it is built, so here that takes PGSYSCONFDIR.
func (o options) addService() error {
	paths := []string{cmp.Or(o["servicefile"], ifPresent(InHome(".pg_service.conf")))}
	if folder := os.Getenv("PGSYSCONFDIR"); folder != "" {
		paths = append(paths, ifPresent(filepath.Join(folder, "pg_service.conf")))
	}
	for _, path := range paths {
		if path == "" {
			continue
		}
		text, err := readText(path)
		if err != nil {
			return fmt.Errorf("service file: %w", err)
		}
		if found, err := o.addSection(text); err != nil {
			return fmt.Errorf("service file %s: %w", path, err)
		} else if found {
			return nil
		}
	}
	return fmt.Errorf("service %q is not in PGSERVICEFILE, ~/.pg_service.conf or PGSYSCONFDIR", o["service"])
}

// addSection reads the service's first section. The first of a repeated key counts.
func (o options) addSection(text string) (found bool, err error) {
	for i, line := range strings.Split(text, "\n") {
		line = strings.Trim(line, blanks)
		name, value, isPair := strings.Cut(line, "=")
		switch {
		case strings.HasPrefix(line, "[") && found:
			return true, nil
		case !found:
			found = strings.HasPrefix(line, "["+o["service"]+"]")
		case line == "" || line[0] == '#':
		case isPair && !strings.HasPrefix(name, "service") && (isKeyword(name) || slices.Contains(serverKeywords, name)):
			o.add(name, value)
		default:
			return true, fmt.Errorf("line %d: want one of libpq's keywords, then = with no space before it, then the value", i+1)
		}
	}
	return found, nil
}

// readText reads a file of lines. libpq would take a byte order mark for a part of the first.
func readText(path string) (string, error) {
	text, err := os.ReadFile(path)
	if slices.Contains(text, 0) {
		return "", fmt.Errorf("%s has a zero byte, as text in UTF-16 does; save it as UTF-8", path)
	}
	if !slices.Contains(text, '\n') && strings.Contains(strings.TrimRight(string(text), "\r"), "\r") {
		return "", fmt.Errorf("%s ends its lines with carriage returns alone; save it with line feeds", path)
	}
	return strings.TrimPrefix(string(text), "\ufeff"), err
}
