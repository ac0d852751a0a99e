//go:build !(linux && amd64)

package x64

import "errors"

// Supported reports whether this machine can run what Compile makes.
func Supported() bool { return false }

func run(*control, *Workspace, uintptr) int32 { panic(errors.ErrUnsupported) }
func catchFaults() error                      { return errors.ErrUnsupported }
func reserve(int) ([]byte, error)             { return nil, errors.ErrUnsupported }
