package program

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"time"

	"meridian/internal/protocol/versions"
)

// RehearseFlag is added to a node's own arguments, with a Rehearsal as JSON. The program then leaves the node alone, which is
// running, and tries all that it would do to take over. If that works it prints its formats, and exits with 0. Otherwise it says
// why on standard error. It must end if its standard input does.
const RehearseFlag = "rehearse"

// A Rehearsal tells a program what it would take over from.
type Rehearsal struct {
	From versions.Set `json:"from"`
	// Scratch is a path on the data's file system that the program may use. The node removes it. A gateway gives none.
	Scratch string `json:"scratch,omitempty"`
}

// Run has a program rehearse, and checks that it has the formats that it is said to have.
func (r Rehearsal) Run(ctx context.Context, path string, expected versions.Set) error {
	if err := os.RemoveAll(r.Scratch); err != nil {
		return err
	}
	defer os.RemoveAll(r.Scratch)
	text, _ := json.Marshal(r) // this type always encodes
	child := exec.CommandContext(ctx, path, append(slices.Clone(os.Args[1:]), "--"+RehearseFlag+"="+string(text))...)
	child.WaitDelay = time.Second
	if _, err := child.StdinPipe(); err != nil {
		return err
	}
	output, err := child.Output()
	if exit, ran := errors.AsType[*exec.ExitError](err); ran {
		return fmt.Errorf("the new program has failed its rehearsal (%w): %.1000s", err, bytes.TrimSpace(exit.Stderr))
	} else if err != nil {
		return fmt.Errorf("the new program can't run on this machine: %w", err)
	}
	if said := versions.Parse(string(output)); !slices.Equal(said, expected) {
		return fmt.Errorf("the new program has the formats %v, and not %v", said, expected)
	}
	return nil
}
