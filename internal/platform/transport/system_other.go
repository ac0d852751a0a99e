//go:build !linux

package transport

import "syscall"

func systemRead(fd uintptr, b []byte) (int, error) { return syscall.Read(int(fd), b) }

func systemWrite(fd uintptr, b []byte) (int, error) { return syscall.Write(int(fd), b) }
