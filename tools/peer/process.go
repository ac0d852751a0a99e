//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// waitLimit bounds every wait for a system: to start, to move, to answer.
const waitLimit = time.Minute

// A site is the folder, the cores and the processes of one system, for one part of a run.
type site struct {
	dir       string
	cores     string // as taskset takes them
	processes []*exec.Cmd
}

func newSite(cores string) (*site, error) {
	dir, err := os.MkdirTemp("", "meridian-peer-")
	return &site{dir: dir, cores: cores}, err
}

// start runs a program on the site's cores, with its output in NAME.log. This program's own environment
// overrides env, so that other settings can be tried.
func (s *site) start(name string, env []string, command ...string) error {
	log, err := os.Create(filepath.Join(s.dir, name+".log"))
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command("taskset", append([]string{"-c", s.cores}, command...)...)
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = s.dir, append(env, os.Environ()...), log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		return err
	}
	s.processes = append(s.processes, cmd)
	return nil
}

// family returns the processes that the site has started, and all their descendants.
func (s *site) family() (family []procfs.ProcStat) {
	all, _ := procfs.AllProcs()
	children := map[int][]procfs.ProcStat{}
	for _, p := range all {
		if stat, err := p.Stat(); err == nil {
			children[stat.PPID] = append(children[stat.PPID], stat)
		}
	}
	for _, child := range children[os.Getpid()] {
		for _, cmd := range s.processes {
			if cmd.Process.Pid == child.PID {
				family = append(family, child)
			}
		}
	}
	for i := 0; i < len(family); i++ {
		family = append(family, children[family[i].PID]...)
	}
	return family
}

// cpu returns the time, in the kernel too, that the family has used.
func (s *site) cpu() (total time.Duration) {
	for _, p := range s.family() {
		total += time.Duration(p.CPUTime() * float64(time.Second))
	}
	return total
}

// close kills the family. It removes the folder, unless there is a failure that its logs may explain.
func (s *site) close(failure error) error {
	for _, p := range s.family() {
		syscall.Kill(p.PID, syscall.SIGKILL)
	}
	for _, cmd := range s.processes {
		cmd.Wait()
	}
	if failure != nil && !errors.Is(failure, context.Canceled) {
		return fmt.Errorf("%w\nthe logs are kept in %s", failure, s.dir)
	}
	// A descendant, which can't be waited for, may still be finishing a write.
	return errors.Join(failure, await(context.Background(), func() error { return os.RemoveAll(s.dir) }))
}

func ownCPU() time.Duration {
	var u syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// output runs a command to its end.
func output(ctx context.Context, name string, args ...string) (string, error) {
	var complaint bytes.Buffer
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Stderr = &complaint
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s %s: %w\n%s%s", filepath.Base(name), strings.Join(args, " "), errors.Join(err, ctx.Err()), out, &complaint)
	}
	return string(out), nil
}

// await tries until it succeeds, and otherwise returns the last error.
func await(ctx context.Context, try func() error) error {
	for deadline := time.Now().Add(waitLimit); ; {
		err := try()
		if err == nil || time.Now().After(deadline) {
			return err
		}
		if err := sleep(ctx, 100*time.Millisecond); err != nil {
			return err
		}
	}
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
