package sqltext

// IsASCII reports whether text means the same in every encoding.
func IsASCII(text []byte) bool { return countNonASCII(text) == 0 }
