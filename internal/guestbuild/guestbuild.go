// Package guestbuild builds a service's Go source into a module, with the go command.
//
// The same source and the same version of Go give the same bytes, wherever the
// source lies. Modules are stored and compiled by hash, so that saves work.
package guestbuild

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"

	"meridian/sdk"
)

// goMod makes a temporary folder the module in which meridian/sdk is found.
const goMod = "module meridian\n\ngo 1.26\n"

// Dir builds the main package in dir. If dir is in no Go module, it is built as by Source.
func Dir(ctx context.Context, dir string) ([]byte, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	if info, err := os.Stat(dir); err != nil {
		return nil, err
	} else if !info.IsDir() {
		return nil, fmt.Errorf("%s is not a folder", dir)
	}
	if !inModule(dir) {
		return Source(ctx, os.DirFS(dir))
	}
	return build(ctx, dir)
}

// Source builds the main package at the root of files against the copy of the
// SDK in this binary. It needs no network. The package may import only
// meridian/sdk and the standard library.
func Source(ctx context.Context, files fs.FS) ([]byte, error) {
	root, err := os.MkdirTemp("", "meridian-source-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(root)
	dir := filepath.Join(root, "service")
	err = errors.Join(
		os.WriteFile(filepath.Join(root, "go.mod"), []byte(goMod), 0o600),
		os.CopyFS(filepath.Join(root, "sdk"), sdk.Sources),
		os.CopyFS(dir, files),
	)
	if err != nil {
		return nil, fmt.Errorf("copying the service's source: %w", err)
	}
	return build(ctx, dir, "GOWORK=off", "GOPROXY=off")
}

func inModule(dir string) bool {
	for ; ; dir = filepath.Dir(dir) {
		if _, err := os.Stat(filepath.Join(dir, "go.mod")); err == nil {
			return true
		}
		if dir == filepath.Dir(dir) {
			return false
		}
	}
}

func build(ctx context.Context, dir string, env ...string) ([]byte, error) {
	out, err := os.MkdirTemp("", "meridian-build-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(out)
	module := filepath.Join(out, "service.wasm")
	cmd := exec.CommandContext(ctx, "go", "build", "-buildmode=c-shared", "-trimpath", "-buildvcs=false",
		"-ldflags=-s -w -buildid=", "-o", module, ".")
	cmd.Dir = dir
	// Flags that the user has set for native builds, such as -race, don't apply here.
	cmd.Env = append(append(cmd.Environ(), "GOOS=wasip1", "GOARCH=wasm", "CGO_ENABLED=0", "GOFLAGS="), env...)
	output, err := cmd.CombinedOutput()
	switch {
	case errors.Is(err, exec.ErrNotFound):
		return nil, errors.New("building a service needs the go command: install Go, or deploy a .wasm file")
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case err != nil:
		return nil, fmt.Errorf("go build: %w\n%s", err, bytes.TrimSpace(output))
	}
	return os.ReadFile(module)
}
