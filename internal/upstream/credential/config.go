package credential

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
)

// Config names the roles whose passwords the node has by itself, and their source.
type Config struct {
	Roles   []string `name:"backend-password-roles" placeholder:"ROLE" reload:"" help:"Roles whose backends log in with a password from backend-password-dir or backend-password-command, and not with a client's."`
	Dir     string   `name:"backend-password-dir" reload:"" help:"Folder that has a file with the password of each such role, under the role's name."`
	Command string   `name:"backend-password-command" secret:"" reload:"" help:"Shell command that prints the password of the role in PGUSER, for the server in PGHOST and PGPORT."`
}

// Validate checks the settings without reading any file.
func (c Config) Validate() error {
	switch {
	case len(c.Roles) == 0 && c.Dir+c.Command != "":
		return errors.New("backend-password-roles: name the roles that backend-password-dir or backend-password-command is for")
	case len(c.Roles) > 0 && (c.Dir == "") == (c.Command == ""):
		return errors.New("backend-password-roles: give either backend-password-dir or backend-password-command")
	}
	for _, role := range c.RoleNames() {
		if strings.ContainsAny(role, `*"`) || strings.Contains(role, ", ") {
			return fmt.Errorf("backend-password-roles: %q is not one role's name; list each by itself, with no quotes or pattern", role)
		}
		if role == "" || c.Dir != "" && (!filepath.IsLocal(role) || filepath.Base(role) != role) {
			return fmt.Errorf("backend-password-roles: %q cannot be the name of a file", role)
		}
	}
	return nil
}

// RoleNames returns Roles without the spaces that a list such as "a, b" has.
func (c Config) RoleNames() (roles []string) {
	for _, role := range c.Roles {
		roles = append(roles, strings.TrimSpace(role))
	}
	return roles
}
