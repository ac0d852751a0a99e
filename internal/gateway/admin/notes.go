package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"connectrpc.com/connect"

	"meridian/internal/identity/token"
	"meridian/internal/identity/topology"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/request"
)

// A note is a record for the audit trail, of something that has gone past the registry. It has a file until the registry has it.
type note struct {
	Format int          `json:"format"`
	Caller token.Claims `json:"caller"`
	Key    string       `json:"key"`              // and the name of its file
	Shared string       `json:"shared,omitempty"` // if there is one, the registry's key, which the notes of a request's resends share
	Action string       `json:"action"`
	Detail string       `json:"detail"`
}

const (
	notePrefix, noteFormat = "audit-", 1
	// maxLateNotes bounds the notes that wait for the registry.
	maxLateNotes = 1024
)

// note records one at once if it can. But trust-disks is most needed when the registry is down too.
func (s *Server) note(ctx context.Context, action, detail string) {
	s.noteUnder(ctx, "", action, detail)
}

// noteOnce is note for a request whose resends do no more than it did, for as long as a service has its session. Whoever uses its
// key for longer gets a further record in each such period.
func (s *Server) noteOnce(ctx context.Context, action, detail string) {
	key, _ := ctx.Value(requestKey{}).(string)
	if key != "" {
		period := s.cfg.Router.Now().Truncate(grid.SessionTTL).Unix()
		key = fmt.Sprintf("%s%.16x", notePrefix, sha256.Sum256(fmt.Appendf(nil, "%q %q %q %d", key, action, detail, period)))
	}
	s.noteUnder(ctx, key, action, detail)
}

func (s *Server) noteUnder(ctx context.Context, shared, action, detail string) {
	n := note{noteFormat, Caller(ctx), fmt.Sprintf("%s%d-%s.json", notePrefix, time.Now().UnixNano(), rand.Text()), shared, action, detail}
	s.keep(n)
	if s.record(ctx, n) {
		return
	}
	s.cfg.Log.Warn("not yet in the audit trail, as the registry has not answered", "action", action, "detail", detail, "subject", n.Caller.Subject)
	s.putOff(n)
}

func (s *Server) keep(n note) {
	if s.cfg.Dir != "" {
		if err := topology.WriteSealed(filepath.Join(s.cfg.Dir, n.Key), n); err != nil {
			s.cfg.Log.Warn("can't save a record for the audit trail", "error", err)
		}
	}
}

func (s *Server) putOff(n note) {
	select {
	case s.lateNotes <- n:
	default:
		s.forget(n)
	}
}

// forget may fail: the note then comes again under its key.
func (s *Server) forget(n note) {
	if s.cfg.Dir != "" {
		os.Remove(filepath.Join(s.cfg.Dir, n.Key))
	}
}

// loadNotes takes up those of an earlier life, oldest first.
func (s *Server) loadNotes() {
	files, _ := os.ReadDir(s.cfg.Dir)
	for _, file := range files {
		if !strings.HasPrefix(file.Name(), notePrefix) {
			continue
		}
		var n note
		if err := topology.ReadSealed(filepath.Join(s.cfg.Dir, file.Name()), &n); err != nil || n.Format != noteFormat || n.Key != file.Name() {
			s.cfg.Log.Warn("can't read a record for the audit trail", "file", file.Name(), "error", err)
		} else {
			s.putOff(n)
		}
	}
}

// record reports whether the registry has decided on a note.
func (s *Server) record(ctx context.Context, n note) bool {
	c := &request.Command{Kind: &request.Command_Note{Note: &request.Note{Action: n.Action, Detail: n.Detail}}}
	if connect.CodeOf(s.submit(WithKey(WithCaller(ctx, n.Caller), cmp.Or(n.Shared, n.Key)), c, nil, 2*time.Second)) == connect.CodeUnavailable {
		return false
	}
	s.forget(n)
	return true
}

func (s *Server) recordLateNotes(ctx context.Context) {
	for {
		select {
		case n := <-s.lateNotes:
			for !s.record(ctx, n) && process.Sleep(ctx, electionPoll) {
			}
		case <-ctx.Done():
			return
		}
	}
}
