// Mutants shows that the simulation can fail. It breaks one rule of the system at a time, in a build of its
// own, and counts the seeds that it takes to notice. Run it from the root of the repository:
//
//	go run ./internal/testing/sim/mutants [-seeds N] [-seeds-only] [-workers N] [NAME...]
//
// A mutant that seeds are slow to catch is put to one test instead, or to the seeds of one trial (scenarios.go).
// The edits are laid over the source by the compiler, so the real code has no hooks for them.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
)

// A mutant is the system with one rule broken.
type mutant struct {
	name  string
	edits []edit
}

func (m mutant) wide() bool {
	return slices.ContainsFunc(wideMutants, func(w mutant) bool { return w.name == m.name })
}

// An edit replaces text that occurs exactly once in a file.
type edit struct{ file, old, new string }

func main() {
	seeds := flag.Int("seeds", 2000, "give up on a mutant after this many seeds")
	workers := flag.Int("workers", runtime.GOMAXPROCS(0), "builds and seeds to run at once")
	seedsOnly := flag.Bool("seeds-only", false, "use seeds even for a mutant that has a scenario")
	if flag.Parse(); *seedsOnly {
		clear(scenarios)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	chosen, err := choose(flag.Args())
	if err == nil {
		err = huntAll(ctx, chosen, *seeds, max(*workers, 1))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "mutants:", err)
		os.Exit(1)
	}
}

// choose returns the mutants with some names, or all of them for none.
func choose(names []string) ([]mutant, error) {
	all := slices.Concat(mutants, wideMutants)
	for _, name := range names {
		if !slices.ContainsFunc(all, func(m mutant) bool { return m.name == name }) {
			return nil, fmt.Errorf("there is no mutant %q", name)
		}
	}
	return slices.DeleteFunc(all, func(m mutant) bool { return len(names) > 0 && !slices.Contains(names, m.name) }), nil
}

// runGo runs a command of go on the edited source, which it keeps in dir.
func (m mutant) runGo(ctx context.Context, dir, command string, args ...string) error {
	sources, err := m.apply(".")
	if err != nil {
		return err
	}
	overlay := struct{ Replace map[string]string }{map[string]string{}}
	for file, source := range sources {
		overlay.Replace[file] = filepath.Join(dir, strings.ReplaceAll(file, "/", "_"))
		err = errors.Join(err, os.WriteFile(overlay.Replace[file], []byte(source), 0o600))
	}
	encoded, encodeErr := json.Marshal(overlay)
	overlayFile := filepath.Join(dir, "overlay.json")
	if err = errors.Join(err, encodeErr, os.WriteFile(overlayFile, encoded, 0o600)); err != nil {
		return err
	}
	if out, err := exec.CommandContext(ctx, "go", append([]string{command, "-overlay", overlayFile}, args...)...).CombinedOutput(); err != nil {
		return fmt.Errorf("%w\n%s", err, out)
	}
	return nil
}

// apply returns the edited source of each file that the mutant changes.
func (m mutant) apply(root string) (map[string]string, error) {
	sources := map[string]string{}
	for _, e := range m.edits {
		if _, ok := sources[e.file]; !ok {
			source, err := os.ReadFile(filepath.Join(root, e.file))
			if err != nil {
				return nil, err
			}
			sources[e.file] = string(source)
		}
		if n := strings.Count(sources[e.file], e.old); n != 1 {
			return nil, fmt.Errorf("%s has %q %d times, not once: bring the mutant up to date", e.file, e.old, n)
		}
		sources[e.file] = strings.Replace(sources[e.file], e.old, e.new, 1)
	}
	return sources, nil
}
