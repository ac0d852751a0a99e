//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// preparedVariable holds a preparation, in the environment of the copy of this program that measures.
const preparedVariable = "MERIDIAN_PEER_PREPARED"

// isolate runs this program again on the given cores, in a network of its own with nothing but loopback.
// Restate's server asks the internet for its latest release at each start, and has no switch for that.
func isolate(ctx context.Context, cores string, prepared []byte) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	runtime.LockOSThread() // the death signal follows this thread
	cmd := exec.CommandContext(ctx, "taskset", append([]string{"-c", cores, self}, os.Args[1:]...)...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), preparedVariable+"="+string(prepared)), os.Stdout, os.Stderr
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGTERM}
	if os.Getuid() != 0 {
		cmd.SysProcAttr.Cloneflags |= syscall.CLONE_NEWUSER
		cmd.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}
		cmd.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}}
	}
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("making a network namespace, which needs root or user namespaces: %w", err)
	}
	return cmd.Wait()
}

// raiseLoopback switches on the only interface of a new network namespace.
func raiseLoopback() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	lo, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	lo.SetUint16(unix.IFF_UP | unix.IFF_LOOPBACK)
	return unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, lo)
}

// divideCores splits the last n cores that this process may use, into two lists for taskset.
func divideCores(n, forGenerator int) (generator, systems string, err error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return "", "", err
	}
	if forGenerator < 1 || n <= forGenerator || n > set.Count() {
		return "", "", fmt.Errorf("need 0 < -generator-cores < -cores <= %d", set.Count())
	}
	var cores []string
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	cores = cores[len(cores)-n:]
	return strings.Join(cores[:forGenerator], ","), strings.Join(cores[forGenerator:], ","), nil
}
