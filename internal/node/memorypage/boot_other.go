//go:build !linux

package memorypage

import "errors"

func thisBoot() (boot, error) { return boot{}, errors.ErrUnsupported }
