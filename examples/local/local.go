// Package local gives an example a grid on this machine, and shows the commands that it runs.
package local

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// A Grid has a temporary folder, in which its commands run.
type Grid struct {
	Dir string
	out io.Writer
}

// Up builds meridian, and starts a grid with those flags of "meridian up". It must be closed.
func Up(ctx context.Context, out io.Writer, flags string) (*Grid, error) {
	dir, err := os.MkdirTemp("", "example-")
	if err != nil {
		return nil, err
	}
	g := &Grid{dir, out}
	if err := build(ctx, nil, "-o", filepath.Join(dir, "meridian"), "meridian/cmd/meridian"); err != nil {
		return nil, errors.Join(err, os.RemoveAll(dir))
	}
	if err := g.Run(ctx, "up --port 0 --detach "+flags); err != nil {
		return nil, errors.Join(err, g.Close())
	}
	return g, nil
}

// Close stops the grid, and removes it.
func (g *Grid) Close() error {
	return errors.Join(g.Run(context.Background(), "down"), os.RemoveAll(g.Dir))
}

// Gateway returns the URL of one.
func (g *Grid) Gateway() (string, error) {
	var described struct{ Gateways []string }
	text, err := os.ReadFile(filepath.Join(g.Dir, "grid", "grid.json"))
	if err = errors.Join(err, json.Unmarshal(text, &described)); err != nil {
		return "", err
	}
	return described.Gateways[0], nil
}

// Build compiles a service's package into a file of the folder.
func (g *Grid) Build(ctx context.Context, file, pkg string, flags ...string) error {
	args := append(append([]string{"-o", filepath.Join(g.Dir, file), "-buildmode=c-shared"}, flags...), pkg)
	return build(ctx, []string{"GOOS=wasip1", "GOARCH=wasm"}, args...)
}

func build(ctx context.Context, env []string, args ...string) error {
	cmd := exec.CommandContext(ctx, "go", append([]string{"build", "-buildvcs=false"}, args...)...)
	cmd.Env, cmd.Stderr = append(os.Environ(), env...), os.Stderr
	return cmd.Run()
}

// Run runs meridian once for each line, until it fails.
func (g *Grid) Run(ctx context.Context, lines ...string) error {
	for _, line := range lines {
		if err := g.Pipe(ctx, line, ""); err != nil {
			return err
		}
	}
	return nil
}

// Pipe runs meridian with an input.
func (g *Grid) Pipe(ctx context.Context, line, input string) error {
	fmt.Fprintln(g.out, "$ meridian", line)
	cmd := exec.CommandContext(ctx, filepath.Join(g.Dir, "meridian"), append(strings.Fields(line), "--dir", "grid")...)
	cmd.Dir, cmd.Stdin = g.Dir, strings.NewReader(input)
	output, err := cmd.CombinedOutput()
	fmt.Fprintln(g.out, strings.TrimSpace(string(output)))
	return err
}
