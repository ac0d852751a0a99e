package node

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/internal/node/program"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/versions"
	"meridian/internal/replica"
	"meridian/internal/replica/formats"
)

// A stager gets a node ready for a rollout that has yet to be ordered, and says how far the node is. Every decision is left
// to `meridian rollout`, which is the newer build.
type stager struct {
	node   *node
	last   *staging
	hashed chan struct{} // closed once the running program has been read
}

// A staging is one attempt to get ready.
type staging struct {
	attempt uint64
	cancel  context.CancelFunc
	ended   chan struct{}
	err     error // once it has ended
}

var (
	errWorking         = errors.New("it is still checking the programs")
	errStillForwarding = fmt.Errorf("it still has calls from before the last rollout, which time out in %v. If they don't, restart it", lastCallsTime)
)

func (s *staging) result() error {
	select {
	case <-s.ended:
		return s.err
	default:
		return errWorking
	}
}

// answer is for one goroutine. The instruction may be nil.
func (s *stager) answer(ctx context.Context, instruction *apiv1.SignedStaging) *apiv1.NodeRollout {
	n, u := s.node, s.node.upgrader
	running, err := s.runningProgram()
	a := &apiv1.NodeRollout{
		State: apiv1.NodeRollout_STATE_IDLE, Program: running.Bytes(), Formats: formats.Current.String(), Commit: formats.ThisVersion().Commit,
		Order: u.pending().GetId(), StandingIn: n.standsIn(),
	}
	if l := n.life.Load(); l != nil {
		a.Ready = l.ready()
	}
	switch trouble := u.trouble.Load(); {
	case err != nil:
	case a.Order != 0 && trouble != nil:
		err = *trouble
	case a.Order != 0:
		a.State, a.Detail = apiv1.NodeRollout_STATE_WORKING, "it has yet to switch"
	case instruction == nil:
	default:
		a.State, err = apiv1.NodeRollout_STATE_REHEARSED, s.obey(ctx, instruction)
	}
	switch {
	case err == nil:
		return a
	case errors.Is(err, errWorking) || errors.Is(err, errStillForwarding):
		a.State = apiv1.NodeRollout_STATE_WORKING
	case errors.Is(err, program.ErrMissing):
		a.State = apiv1.NodeRollout_STATE_MISSING
	default:
		a.State = apiv1.NodeRollout_STATE_FAILED
	}
	a.Detail = string([]rune(err.Error())) // which makes it valid UTF-8
	return a
}

// runningProgram doesn't wait long for the program to be read. On a busy machine the node would be taken for dead.
func (s *stager) runningProgram() (program.Sum, error) {
	if s.hashed == nil {
		s.hashed = make(chan struct{})
		go func() {
			defer close(s.hashed)
			program.OwnSum()
		}()
	}
	select {
	case <-s.hashed:
		return program.OwnSum()
	case <-time.After(surveyResend / 2):
		return "", errWorking
	}
}

func (s *stager) obey(ctx context.Context, signed *apiv1.SignedStaging) error {
	if err := s.node.upgrader.credentials.CheckSignature(signed.Signed(), signed.Signature); err != nil {
		return fmt.Errorf("the instruction is refused: %w", err)
	}
	wanted := new(apiv1.Staging)
	if proto.Unmarshal(signed.Staging, wanted) != nil || len(wanted.Program) != sha256.Size {
		return errors.New("the instruction names no program")
	}
	switch {
	case s.node.standsIn() || s.node.standInLingers.Load():
		s.node.endForwarding()
		return errStillForwarding
	case wanted.Reserve:
		return s.node.upgrader.reserve()
	case s.last == nil:
	case s.last.attempt == wanted.Attempt:
		return s.last.result()
	case errors.Is(s.last.result(), errWorking):
		s.last.cancel() // the question will come again
		return errWorking
	}
	next := &staging{attempt: wanted.Attempt, ended: make(chan struct{})}
	ctx, next.cancel = context.WithCancel(ctx)
	s.last = next
	go func() {
		defer close(next.ended)
		defer next.cancel()
		next.err = s.stage(ctx, program.SumOf(wanted.Program), versions.Parse(wanted.Formats))
	}()
	return errWorking
}

func (s *stager) stage(ctx context.Context, sum program.Sum, to versions.Set) error {
	n := s.node
	if slices.Compare(to, formats.Current) < 0 {
		return versions.Compare("the new program", to, "the running one", formats.Current)
	}
	running, err := program.OwnSum()
	if err != nil {
		return err
	}
	if err := n.programs.Obtain(sum); err != nil {
		return err
	}
	// Until the switch the disk needs the running program, whose file the operator may replace at any time.
	n.programs.Prune(sum, running)
	if err := n.programs.Obtain(running); err != nil {
		return err
	}
	logStep(n.log, "staged")
	rehearsal := program.Rehearsal{From: formats.Current}
	if !n.isGateway() {
		rehearsal.Scratch = filepath.Join(n.folder.Path(n.config.Data), scratchDir)
		s.checkpoint(ctx)
	}
	if err := rehearsal.Run(ctx, n.programs.Path(sum), to); err != nil {
		return err
	}
	logStep(n.log, "rehearsed")
	return nil
}

// checkpointTimeout is how long a rehearsal waits for a fresh checkpoint, before it makes do with the last.
const checkpointTimeout = 10 * time.Second

// checkpoint brings the disk up to date for a rehearsal. A module that is only in the log would else be compiled
// after the switch, while calls wait.
func (s *stager) checkpoint(ctx context.Context) {
	l := s.node.life.Load()
	if l == nil || !l.ready() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, checkpointTimeout)
	defer cancel()
	r := l.node.(*replica.Replica)
	index := r.Health().Commit
	for r.WantCheckpoint(index); r.Health().Checkpoint < index && process.Sleep(ctx, admissionPoll); {
	}
}
