package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"meridian/internal/testing/sim"
)

// A hunt is for several mutants at once. They take turns at the workers, so a mutant that its first seed catches wastes no
// others, and the last few have all the workers.
type hunt struct {
	dir      string
	seeds    int           // for each mutant, at most
	workers  chan struct{} // has an element for each that is busy
	unbroken string        // the program with no edit
}

func huntAll(ctx context.Context, chosen []mutant, seeds, workers int) error {
	dir, err := os.MkdirTemp("", "meridian-mutants-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	h := &hunt{dir: dir, seeds: seeds, workers: make(chan struct{}, workers)}
	if h.unbroken, err = (mutant{}).build(ctx, dir); err != nil {
		return err
	}
	fmt.Println("| mutant | seeds to catch it | how |\n|---|---|---|")
	errs := make([]error, len(chosen))
	var all sync.WaitGroup
	for i, m := range chosen {
		all.Go(func() {
			if c, err := h.catch(ctx, m); err != nil {
				errs[i] = fmt.Errorf("%s: %w", m.name, err)
			} else {
				fmt.Printf("| %s | %d | %.150s |\n", m.name, c.seeds, c.how)
			}
		})
	}
	all.Wait()
	if err = errors.Join(errs...); err == nil {
		fmt.Printf("\nAll %d were caught.\n", len(chosen))
	}
	return err
}

// A catch is how a mutant was noticed.
type catch struct {
	seeds int // that it took. A scenario takes none.
	how   string
}

func (h *hunt) catch(ctx context.Context, m mutant) (catch, error) {
	dir := filepath.Join(h.dir, m.name)
	if err := os.Mkdir(dir, 0o700); err != nil {
		return catch{}, err
	}
	defer os.RemoveAll(dir)
	h.workers <- struct{}{}
	if s, ok := scenarios[m.name]; ok {
		defer func() { <-h.workers }()
		return catch{how: s.test}, s.catch(ctx, m, dir)
	}
	program, err := m.build(ctx, dir)
	if <-h.workers; err != nil {
		return catch{}, err
	}
	return h.sweep(ctx, m, program)
}

// sweep runs seeds from 1 until one fails.
func (h *hunt) sweep(ctx context.Context, m mutant, program string) (caught catch, err error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var (
		running sync.WaitGroup
		first   sync.Once
		begun   int
	)
	for seed := uint64(1); begun < h.seeds && ctx.Err() == nil; seed++ {
		if trial, ok := trials[m.name]; ok && trial != sim.FirstTrial(seed) {
			continue
		}
		h.workers <- struct{}{}
		begun++
		took := begun
		running.Go(func() {
			defer func() { <-h.workers }()
			if how, failure := h.try(ctx, program, seed, m.wide()); (how != "" || failure != nil) && ctx.Err() == nil {
				first.Do(func() { caught, err = catch{took, fmt.Sprintf("seed %d %s", seed, how)}, failure })
				stop()
			}
		})
	}
	running.Wait()
	first.Do(func() { err = errors.Join(fmt.Errorf("it survived %d seeds", begun), ctx.Err()) })
	return caught, err
}

// try is play, but a seed that fails with no edit too is an error, since it shows nothing of the mutant.
func (h *hunt) try(ctx context.Context, program string, seed uint64, wide bool) (string, error) {
	how, err := play(ctx, program, seed, wide)
	if how == "" || err != nil {
		return "", err
	}
	anyway, err := play(ctx, h.unbroken, seed, wide)
	if anyway != "" {
		return "", fmt.Errorf("seed %d fails without the mutant too, %s", seed, anyway)
	}
	return how, err
}

// play returns the first line of what a seed finds wrong with a program, if anything.
func play(ctx context.Context, program string, seed uint64, wide bool) (string, error) {
	out, err := exec.CommandContext(ctx, program, "-seed="+strconv.FormatUint(seed, 10), "-wide="+strconv.FormatBool(wide)).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return "", fmt.Errorf("seed %d: %w\n%.2000s", seed, err, exit.Stderr)
	}
	how, _, _ := strings.Cut(string(out), "\n")
	return how, err
}

// build returns a program in dir that plays one seed.
func (m mutant) build(ctx context.Context, dir string) (string, error) {
	program := filepath.Join(dir, "oneseed")
	return program, m.runGo(ctx, dir, "build", "-ldflags=-s -w", "-o", program, simPackage+"/mutants/oneseed")
}
