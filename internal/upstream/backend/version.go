package backend

import "fmt"

// MayBeAtLeast reports whether the server's major version is the given one, a later one, or unknown.
func (c *Conn) MayBeAtLeast(first int) bool {
	var major int
	_, err := fmt.Sscanf(c.Param("server_version"), "%d", &major)
	return err != nil || major >= first
}
