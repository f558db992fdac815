//go:build !linux

package relay

import "errors"

func setFilter(int, float64) error { return errors.ErrUnsupported }
