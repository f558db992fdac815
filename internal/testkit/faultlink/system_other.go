//go:build !linux

package faultlink

import (
	"errors"
	"time"
)

func setFilter(int, float64) error { return errors.ErrUnsupported }

func nap(d time.Duration) { time.Sleep(d) }
