//go:build !linux

package wal

import "errors"

func openDirect(string) (file, error) { return nil, errors.ErrUnsupported }

func overwriteInPlace(string) {}

func isUnclean(error) bool { return false }
