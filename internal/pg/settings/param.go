package settings

// The settings that need care of their own.
const (
	ApplicationName      = "application_name"
	ClientEncoding       = "client_encoding"
	DateStyle            = "datestyle"
	StatementTimeout     = "statement_timeout"
	SessionAuthorization = "session_authorization"
	Role                 = "role"
	SearchPath           = "search_path"
	IdleSessionTimeout   = "idle_session_timeout"
)

// Param is a name and a value, such as the content of a ParameterStatus.
type Param struct{ Name, Value string }

// FindParam returns the value of a name, or "".
func FindParam(params []Param, name string) string {
	for _, p := range params {
		if p.Name == name {
			return p.Value
		}
	}
	return ""
}
