//go:build linux

package main

import (
	"bufio"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"time"
)

//go:embed echo.mjs
var echoScript []byte

// nodeLead lets Node compile its hot code, and the client learn the services' eras.
const nodeLead = 2 * time.Second

// makeTypeScript compiles the TypeScript client, and puts echo.mjs beside it. Without tsc and Node it does nothing.
func (b build) makeTypeScript(ctx context.Context, root string) error {
	for _, program := range []string{"tsc", "node"} {
		if _, err := exec.LookPath(program); err != nil {
			progress("%s is not installed, so the TypeScript client is left out", program)
			return nil
		}
	}
	if _, err := output(ctx, "tsc", "-p", filepath.Join(root, "client/typescript"), "--outDir", string(b)); err != nil {
		return err
	}
	if err := os.Rename(filepath.Join(string(b), "meridian.js"), filepath.Join(string(b), "meridian.mjs")); err != nil {
		return err
	}
	return os.WriteFile(b.script(), echoScript, 0o600)
}

func (b build) script() string { return filepath.Join(string(b), "echo.mjs") }

func (b build) hasTypeScript() bool {
	_, err := os.Stat(b.script())
	return err == nil
}

// echoFromNode is closedLoop.run for echoes of some size from one process of Node, which is then the generator.
func (m *meridian) echoFromNode(ctx context.Context, l closedLoop, bytes int, cpu func() time.Duration) (figures, error) {
	task, err := json.Marshal(map[string]any{
		"gateways": m.manifest.Gateways, "token": m.manifest.Token, "services": keys, "bytes": bytes,
		"callers": l.callers, "leadMs": nodeLead.Milliseconds(), "windowMs": l.window.Milliseconds(),
	})
	if err != nil {
		return figures{}, err
	}
	node := exec.CommandContext(ctx, "node", m.script())
	node.Env, node.Stderr = append(os.Environ(), "ECHO="+string(task)), os.Stderr
	pipe, err := node.StdoutPipe()
	if err == nil {
		err = node.Start()
	}
	if err != nil {
		return figures{}, err
	}
	said := bufio.NewReader(pipe)
	_, notBegun := said.ReadString('\n')
	before, began := cpu(), time.Now()
	_, notEnded := said.ReadString('\n')
	took, system := time.Since(began), cpu()-before
	var result struct {
		WaitsMs   []float64
		CPUMicros int64
	}
	if err := errors.Join(notBegun, notEnded, json.NewDecoder(said).Decode(&result), node.Wait()); err != nil {
		return figures{}, err
	}
	var waits []time.Duration
	for _, ms := range result.WaitsMs {
		waits = append(waits, time.Duration(ms*float64(time.Millisecond)))
	}
	return l.describe(waits, took, system, time.Duration(result.CPUMicros)*time.Microsecond)
}
