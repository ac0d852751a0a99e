// Package guestbuild builds a service's Go source into a module, with the go command.
//
// The same source and the same version of Go give the same bytes, wherever the
// source lies. Modules are stored and compiled by hash, so that saves work.
package guestbuild

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"meridian/sdk"
)

// goMod makes a temporary folder the module in which meridian/sdk is found.
const goMod = "module meridian\n\ngo 1.26\n"

// Dir builds the main package in dir. If dir is in no Go module, it is built as by Source. A module that
// doesn't say where meridian/sdk is gets the copy in this binary, and none of its files is changed.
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
	root := moduleOf(dir)
	if root == "" {
		return Source(ctx, os.DirFS(dir))
	}
	find := exec.CommandContext(ctx, "go", "list", "-find", "meridian/sdk")
	find.Dir, find.Env = dir, append(os.Environ(), "GOFLAGS=")
	if find.Run() == nil {
		return build(ctx, dir, nil)
	}
	return buildWithSDK(ctx, root, dir)
}

// buildWithSDK builds with a copy of the go.mod in root, which names the SDK. The module records that path, so
// it is always the same one, and an overlay says where the files really are.
func buildWithSDK(ctx context.Context, root, dir string) ([]byte, error) {
	const place = ".meridian-sdk"
	temp, err := os.MkdirTemp("", "meridian-source-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(temp)
	own, err := os.ReadFile(filepath.Join(root, "go.mod"))
	if err != nil {
		return nil, err
	}
	sums, _ := os.ReadFile(filepath.Join(root, "go.sum")) // a module that needs no other has none
	names, _ := fs.Glob(sdk.Sources, "*")
	overlay := map[string]string{filepath.Join(root, place, "go.mod"): filepath.Join(temp, "sdk.mod")}
	for _, name := range names {
		overlay[filepath.Join(root, place, "sdk", name)] = filepath.Join(temp, "sdk", name)
	}
	encoded, err := json.Marshal(map[string]any{"Replace": overlay})
	err = errors.Join(err,
		os.CopyFS(filepath.Join(temp, "sdk"), sdk.Sources),
		os.WriteFile(filepath.Join(temp, "sdk.mod"), []byte(goMod), 0o600),
		os.WriteFile(filepath.Join(temp, "own.mod"), fmt.Appendf(own, "\nrequire meridian v0.0.0\nreplace meridian => ./%s\n", place), 0o600),
		os.WriteFile(filepath.Join(temp, "own.sum"), sums, 0o600),
		os.WriteFile(filepath.Join(temp, "overlay.json"), encoded, 0o600),
	)
	if err != nil {
		return nil, fmt.Errorf("copying the SDK: %w", err)
	}
	flags := []string{"-mod=mod", "-modfile", filepath.Join(temp, "own.mod"), "-overlay", filepath.Join(temp, "overlay.json")}
	return build(ctx, dir, flags, "GOWORK=off")
}

// WithoutNames is a flag for Source. It leaves out the functions' names, which only a trap's stack needs.
const WithoutNames = "-ldflags=-s -w -buildid="

// Source builds the main package at the root of files against the copy of the
// SDK in this binary. It needs no network. The package may import only
// meridian/sdk and the standard library.
func Source(ctx context.Context, files fs.FS, flags ...string) ([]byte, error) {
	root, err := os.MkdirTemp("", "meridian-source-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(root)
	dir := filepath.Join(root, "service")
	err = errors.Join(
		os.WriteFile(filepath.Join(root, "go.mod"), []byte(goMod), 0o600),
		os.CopyFS(filepath.Join(root, "sdk"), sdk.Sources),
		os.CopyFS(dir, onlySource{files}),
	)
	if err != nil {
		return nil, fmt.Errorf("copying the service's source: %w", err)
	}
	return build(ctx, dir, flags, "GOWORK=off", "GOPROXY=off")
}

// onlySource hides the folders of a local grid and of git, which are large, and change while they are copied.
type onlySource struct{ fs.FS }

func (s onlySource) ReadDir(name string) ([]fs.DirEntry, error) {
	entries, err := fs.ReadDir(s.FS, name)
	return slices.DeleteFunc(entries, func(e fs.DirEntry) bool { return e.Name() == ".meridian" || e.Name() == ".git" }), err
}

// moduleOf returns the root of the Go module that dir is in, or "".
func moduleOf(dir string) string {
	for ; ; dir = filepath.Dir(dir) {
		if _, err := os.Stat(filepath.Join(dir, "go.mod")); err == nil {
			return dir
		}
		if dir == filepath.Dir(dir) {
			return ""
		}
	}
}

func build(ctx context.Context, dir string, flags []string, env ...string) ([]byte, error) {
	out, err := os.MkdirTemp("", "meridian-build-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(out)
	module := filepath.Join(out, "service.wasm")
	args := []string{"build", "-buildmode=c-shared", "-trimpath", "-buildvcs=false", "-ldflags=-w -buildid=", "-o", module}
	cmd := exec.CommandContext(ctx, "go", append(append(args, flags...), ".")...)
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
