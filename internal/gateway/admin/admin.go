// Package admin serves the public API, all but Call, in a gateway. It turns each request into a command or a
// query for the registry, or into questions for the groups, and joins their answers.
//
// It decides nothing and remembers nothing that matters: every change is one command in the registry's log,
// so a gateway, or an operator's command, may die at any moment. The gateway checks a request's token against
// RuleFor before it comes here, and names the bearer with WithCaller.
package admin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/gateway/router"
	"meridian/internal/identity/token"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/tracing/timeline"
)

// Roles gives the least role for each procedure. One that is missing here is allowed to nobody. See tenantRoles too.
var Roles = map[string]token.Role{
	apiv1connect.GridCallProcedure:  token.Call,
	apiv1connect.GridQueryProcedure: token.Call,
	apiv1connect.GridWhereProcedure: token.Any,

	apiv1connect.GridListServicesProcedure: token.View,
	apiv1connect.GridListMovesProcedure:    token.View,
	apiv1connect.GridWaitsProcedure:        token.View,
	apiv1connect.GridExplainProcedure:      token.View,
	apiv1connect.GridSlowCallsProcedure:    token.View,
	apiv1connect.GridPlanProcedure:         token.View,
	apiv1connect.GridGetAutopilotProcedure: token.View,
	apiv1connect.GridStatusProcedure:       token.View,
	apiv1connect.GridTopProcedure:          token.View,
	apiv1connect.GridListTenantsProcedure:  token.View,
	apiv1connect.GridUsageProcedure:        token.View,
	apiv1connect.GridDirectoryProcedure:    token.View,

	apiv1connect.GridDeployProcedure:      token.Deploy,
	apiv1connect.GridUpgradeProcedure:     token.Deploy,
	apiv1connect.GridDeleteProcedure:      token.Deploy,
	apiv1connect.GridSetAudienceProcedure: token.Deploy,
	apiv1connect.GridExportProcedure:      token.Deploy,
	apiv1connect.GridImportProcedure:      token.Deploy,
	apiv1connect.GridLogsProcedure:        token.Deploy,
	apiv1connect.GridAbandonProcedure:     token.Deploy,
	apiv1connect.GridInspectProcedure:     token.Deploy,

	apiv1connect.GridOrderProcedure:           token.Operate,
	apiv1connect.GridMoveBackProcedure:        token.Operate,
	apiv1connect.GridCancelProcedure:          token.Operate,
	apiv1connect.GridSteerProcedure:           token.Operate,
	apiv1connect.GridPinProcedure:             token.Operate,
	apiv1connect.GridSetAutopilotProcedure:    token.Operate,
	apiv1connect.GridSetModuleBudgetProcedure: token.Operate,
	apiv1connect.GridAddGroupProcedure:        token.Operate,
	apiv1connect.GridDrainProcedure:           token.Operate,
	apiv1connect.GridRetireGroupProcedure:     token.Operate,
	apiv1connect.GridSetReplicaProcedure:      token.Operate,
	apiv1connect.GridTrustDisksProcedure:      token.Operate,
	apiv1connect.GridRolloutProcedure:         token.Operate,
	apiv1connect.GridBackupProcedure:          token.Operate,
	apiv1connect.GridSnapshotProcedure:        token.Operate,
	apiv1connect.GridCreateTenantProcedure:    token.Operate,
	apiv1connect.GridSetTenantProcedure:       token.Operate,
	apiv1connect.GridDeleteTenantProcedure:    token.Operate,
	apiv1connect.GridAddUserKeyProcedure:      token.Operate,
	apiv1connect.GridRemoveUserKeyProcedure:   token.Operate,
	apiv1connect.GridIssueTokenProcedure:      token.Operate,
	apiv1connect.GridRevokeTokenProcedure:     token.Operate,
	apiv1connect.GridListTokensProcedure:      token.Operate,
	apiv1connect.GridListEgressProcedure:      token.View,
	apiv1connect.GridSetEgressProcedure:       token.Operate,
	apiv1connect.GridResumeEgressProcedure:    token.Operate,
	apiv1connect.GridSetSecretProcedure:       token.Operate,
	apiv1connect.GridDeleteSecretProcedure:    token.Operate,
	apiv1connect.GridMeterMethodsProcedure:    token.Operate,
	apiv1connect.GridAuditProcedure:           token.Operate,
}

// MaxRequestBytes is the size of the largest request that makes sense: a module, in JSON.
const MaxRequestBytes = sandbox.MaxModule*4/3 + 8<<20

const maxKeyBytes = 256

const (
	commandTimeout = 15 * time.Second
	deployTimeout  = 90 * time.Second // the registry gives up sooner, and says why
	queryTimeout   = 5 * time.Second
	glanceTimeout  = 700 * time.Millisecond // for answers that we can do without
	askAgain       = 20 * time.Millisecond
)

// Config is what a Server needs of its gateway.
type Config struct {
	Router *router.Router
	Key    token.Key
	// Check reports whether the replicas would load a module: see sandbox.Engine.CheckApart.
	Check func(code []byte) error
	// Learn, if set, returns when the Router no longer reaches any machine that the directory shows to be replaced.
	Learn func(*apiv1.DirectoryResponse) error
	// Generation, if set, returns that of the machine which the Router takes for a node. The registry may not know of it.
	Generation func(grid.NodeID) uint32
	// Machine, if set, returns the host on which a node runs.
	Machine func(grid.NodeID) string
	// Retire, if set, is told of retired groups, again and again, so that the node can refuse them after a restart too.
	Retire func([]*apiv1.Group)
	// Known, if set, returns the groups that the node has addresses of, without those that it knows to be retired.
	// They stand in for the registry's list while that doesn't answer.
	Known func() []grid.GroupID
	// Upgrader, if set, serves Rollout.
	Upgrader Upgrader
	// Groups are those that the grid began with.
	Groups []grid.GroupID
	Sizes  grid.Sizes
	// Dir, if set, keeps the records for the audit trail that the registry doesn't have yet.
	Dir      string
	Log      *slog.Logger
	Timeline *timeline.Recorder // the gateway's own
}

// A Server has the methods of apiv1connect.GridHandler, but for Call.
type Server struct {
	cfg        Config
	founded    atomic.Bool // the registry has all of Config.Groups
	admitted   *turns      // see Admit
	checks     *turns      // a place for each module that is being compiled
	explaining *turns      // and for each request that holds timelines
	tallying   *turns      // or the groups' lists of usage
	lateNotes  chan note
	funcNames  funcNames
	settled    settledClock

	// seen is the furthest that the registry's log has been seen to reach. Queries are refused by a replica
	// that is behind it, so through one gateway the registry never seems to go back.
	seen   atomic.Uint64
	groups atomic.Pointer[[]*apiv1.Group] // as last heard, for when the registry is down
}

// New returns a Server. Its work in the background needs Run.
func New(cfg Config) *Server {
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	s := &Server{cfg: cfg, admitted: newTurns(math.MaxInt, turnsPerAccount), lateNotes: make(chan note, maxLateNotes)}
	compilers := max(2, runtime.NumCPU()/4)
	s.checks, s.explaining, s.tallying = newTurns(compilers, compilers), newTurns(maxExplainers, maxExplainers), newTurns(maxTallying, maxTallying)
	var groups []*apiv1.Group
	for _, g := range cfg.Groups {
		groups = append(groups, &apiv1.Group{Group: uint32(g)})
	}
	s.groups.Store(&groups)
	s.loadNotes()
	return s
}

// recallGroups is for when the registry has not answered. The node may have learned of a change since that last did.
func (s *Server) recallGroups() (groups []*apiv1.Group) {
	heard := *s.groups.Load()
	if s.cfg.Known == nil {
		return heard
	}
	for _, id := range s.cfg.Known() {
		g := &apiv1.Group{Group: uint32(id)}
		if i := slices.IndexFunc(heard, func(h *apiv1.Group) bool { return h.Group == g.Group }); i >= 0 {
			g = heard[i]
		}
		groups = append(groups, g)
	}
	return groups
}

// Run flies the autopilot and records the moves' longest waits and the late notes, until ctx ends.
func (s *Server) Run(ctx context.Context) {
	ctx = watching(ctx)
	var running sync.WaitGroup
	running.Go(func() { s.fly(ctx) })
	running.Go(func() { s.recordLongestWaits(ctx) })
	running.Go(func() { s.recordLateNotes(ctx) })
	running.Wait()
}

type callerKey struct{}

// WithCaller names the bearer of a request's token, for the audit trail.
func WithCaller(ctx context.Context, c token.Claims) context.Context {
	return context.WithValue(ctx, callerKey{}, c)
}

// Caller is the inverse of WithCaller.
func Caller(ctx context.Context) token.Claims {
	c, _ := ctx.Value(callerKey{}).(token.Claims)
	return c
}

type requestKey struct{}

// WithKey gives a request the key that its client sends with every copy of it, so that the registry carries it out once.
// The key is for the one command that makes the change: any other that the request needs goes without.
func WithKey(ctx context.Context, key string) context.Context {
	return context.WithValue(ctx, requestKey{}, key)
}

type asOfKey struct{}

// WithAsOf gives a request the sequence that its client read before it sent the first copy, as text. It may be empty.
func WithAsOf(ctx context.Context, sequence string) context.Context {
	return context.WithValue(ctx, asOfKey{}, sequence)
}

// asOf places a command among the others: see registry/overtaking.go. If its client hasn't done that, the index must be
// read before the client gives up, and goes on to its next command.
func (s *Server) asOf(ctx context.Context, c *request.Command) (uint64, error) {
	if given, _ := ctx.Value(asOfKey{}).(string); given != "" {
		sequence, err := strconv.ParseUint(given, 10, 64)
		if err != nil || sequence == 0 {
			return 0, invalid("%s is the sequence of a list of moves", apiv1.AsOfHeader)
		}
		return sequence, nil
	}
	index := c.AsOf
	if c.GetUpgrade() == nil { // which has read one with its service
		response, err := s.query(ctx, &request.Query{Kind: &request.Query_Moves{Moves: &apiv1.ListMovesRequest{Limit: 1}}}, nil, commandTimeout)
		if err != nil {
			return 0, err
		}
		index = response.Index
	}
	if ctx.Err() != nil {
		return 0, unavailable("the request ended before the registry was given it")
	}
	return index, nil
}

// mayUndo is true of the commands of a client that can undo another. apiv1.MayUndo must list their requests, or no client of ours places them.
func mayUndo(c *request.Command) bool {
	switch kind := c.Kind.(type) {
	case *request.Command_Order:
		return kind.Order.AutopilotAfter == nil
	case *request.Command_Pin, *request.Command_Upgrade, *request.Command_Delete, *request.Command_Cancel, *request.Command_Steer,
		*request.Command_SetAutopilot, *request.Command_SetModuleBudget, *request.Command_Drain, *request.Command_CondemnGroup, *request.Command_SetAudience, *request.Command_SetTenant,
		*request.Command_MeterMethods, *request.Command_SetEgress, *request.Command_SetSecret, *request.Command_AddUserKey, *request.Command_RemoveUserKey:
		return true
	}
	return false
}

type holdKey struct{}

// WithHold has hold called whenever a request gives the router something, and its result when the router has let go of
// that, which may be long after the request has ended.
func WithHold(ctx context.Context, hold func() (letGo func())) context.Context {
	return context.WithValue(ctx, holdKey{}, hold)
}

// holdOf is the inverse of WithHold.
func holdOf(ctx context.Context) func() (letGo func()) {
	if hold, ok := ctx.Value(holdKey{}).(func() func()); ok {
		return hold
	}
	return func() func() { return func() {} }
}

// await turns one of the router's calls into one that blocks.
func await[T any](ctx context.Context, start func(done func(T, error))) (value T, err error) {
	type result struct {
		value T
		err   error
	}
	results := make(chan result, 1)
	letGo := holdOf(ctx)()
	start(func(value T, err error) {
		letGo()
		results <- result{value, err}
	})
	select {
	case r := <-results:
		return r.value, r.err
	case <-ctx.Done():
		return value, ctx.Err()
	}
}

// within shortens a timeout to the context's, so that the router stops resending when nobody waits.
func within(ctx context.Context, timeout time.Duration) time.Duration {
	if deadline, ok := ctx.Deadline(); ok {
		return min(timeout, time.Until(deadline))
	}
	return timeout
}

func inParallel[T, R any](items []T, f func(T) R) []R {
	results := make([]R, len(items))
	var running sync.WaitGroup
	for i, item := range items {
		running.Go(func() { results[i] = f(item) })
	}
	running.Wait()
	return results
}

// submit puts a command in the registry's log, and reads the response's body into body.
func (s *Server) submit(ctx context.Context, c *request.Command, body proto.Message, timeout time.Duration) error {
	_, err := s.submitForIndex(ctx, c, body, timeout)
	return err
}

// submitForIndex also returns the response, which has the index at which the registry gave it.
func (s *Server) submitForIndex(ctx context.Context, c *request.Command, body proto.Message, timeout time.Duration) (*request.Response, error) {
	caller := Caller(ctx)
	c.Subject, c.Token, c.Operator = caller.Subject, caller.ID, caller.Role.Allows(token.Operate)
	c.Tenant = caller.Tenant
	c.Key, _ = ctx.Value(requestKey{}).(string)
	if len(c.Key) > maxKeyBytes || !utf8.ValidString(c.Key) {
		return nil, invalid("a key is text of at most %d bytes", maxKeyBytes)
	}
	if size := proto.Size(c); size > maxCommandBytes {
		return nil, invalid("the request has %d bytes, and the most is %d", size, maxCommandBytes)
	}
	if mayUndo(c) {
		var err error
		if c.AsOf, err = s.asOf(ctx, c); err != nil {
			return nil, err
		}
	}
	encoded, err := await(ctx, func(done func([]byte, error)) {
		s.cfg.Router.Submit(grid.Registry, c.Encode(), within(ctx, timeout), done)
	})
	if err != nil {
		return nil, unavailable("the registry has not answered, and may or may not have acted: see meridian status")
	}
	return s.decode(encoded, body)
}

type watchingKey struct{}

// watching marks the queries of one who asks again and again, and so loses only time by an answer that is a little old.
// They cost the registry no log entry.
func watching(ctx context.Context) context.Context {
	return context.WithValue(ctx, watchingKey{}, true)
}

// query asks the registry's leader. Unless the asker is watching, the answer has every change that was made before.
func (s *Server) query(ctx context.Context, q *request.Query, body proto.Message, timeout time.Duration) (*request.Response, error) {
	q.MinIndex, q.Tenant = max(q.MinIndex, s.seen.Load()), scopeOf(ctx)
	question := q.Question()
	question.Confirmed = ctx.Value(watchingKey{}) == nil
	report, err := s.ask(ctx, grid.Registry, question, timeout)
	if err != nil {
		return nil, err
	}
	return s.decode(report.Registry, body)
}

func (s *Server) decode(encoded []byte, body proto.Message) (*request.Response, error) {
	response, err := request.Decode(encoded, body)
	for seen := s.seen.Load(); seen < response.Index && !s.seen.CompareAndSwap(seen, response.Index); {
		seen = s.seen.Load()
	}
	if refusal, ok := errors.AsType[*request.Refusal](err); ok {
		return nil, connect.NewError(connect.Code(refusal.Code), refusal)
	}
	return response, err
}

// ask puts a question to a group's leader, and again for as long as it declines.
func (s *Server) ask(ctx context.Context, group grid.GroupID, q *control.Question, timeout time.Duration) (*control.Report, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	why := "see meridian status"
	for {
		report, err := await(ctx, func(done func(*control.Report, error)) {
			s.cfg.Router.Ask(group, onBehalf(ctx, scoped(ctx, q), timeout), within(ctx, timeout), done)
		})
		if err == nil && report.Error == "" {
			return visible(ctx, report), nil
		}
		if err == nil {
			why = report.Error
		}
		if !process.Sleep(ctx, askAgain) {
			return nil, unavailable("%s has not answered: %s", nameOf(group), why)
		}
	}
}

func (s *Server) askNode(ctx context.Context, node grid.NodeID, q *control.Question, timeout time.Duration) (*control.Report, error) {
	if s.cfg.Upgrader != nil {
		began := time.Now()
		asking, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		if report := s.cfg.Upgrader.AskEarlierBuild(asking, node, q); report != nil {
			return report, nil
		}
		timeout = max(timeout-time.Since(began), time.Millisecond)
	}
	q = onBehalf(ctx, q, timeout)
	return await(ctx, func(done func(*control.Report, error)) { s.cfg.Router.AskNode(node, q, within(ctx, timeout), done) })
}

// command is a procedure that is one command.
func command[T any, M interface {
	*T
	proto.Message
}](ctx context.Context, s *Server, c *request.Command) (*connect.Response[T], error) {
	body := M(new(T))
	return respond[T](body, s.submit(ctx, c, body, commandTimeout))
}

// checked is a command that this gateway has checked against the groups. A refusal goes through the registry too, if the
// request has a key: another gateway may have a copy that passed its check earlier, or will later.
func checked[T any, M interface {
	*T
	proto.Message
}](ctx context.Context, s *Server, c *request.Command, verdict error) (*connect.Response[T], error) {
	if ctx.Err() != nil || within(ctx, commandTimeout) <= 0 { // a group that was not waited for is neither up nor down
		return nil, unavailable("the request ended before the groups had been checked")
	}
	if key, _ := ctx.Value(requestKey{}).(string); key != "" && connect.CodeOf(verdict) == connect.CodeFailedPrecondition {
		c.Refusal = errors.Unwrap(verdict).Error()
	} else if verdict != nil {
		return nil, verdict
	}
	return command[T, M](ctx, s, c)
}

// query is a procedure that is one query.
func query[T any, M interface {
	*T
	proto.Message
}](ctx context.Context, s *Server, q *request.Query) (*connect.Response[T], error) {
	body := M(new(T))
	_, err := s.query(ctx, q, body, queryTimeout)
	return respond[T](body, err)
}

func respond[T any](body *T, err error) (*connect.Response[T], error) {
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(body), nil
}

func nameOf(group grid.GroupID) string {
	if group == grid.Registry {
		return "the registry"
	}
	return "group " + group.String()
}

func errorf(code connect.Code, format string, args ...any) error {
	return connect.NewError(code, fmt.Errorf(format, args...))
}

func invalid(format string, args ...any) error {
	return errorf(connect.CodeInvalidArgument, format, args...)
}

func unavailable(format string, args ...any) error {
	return errorf(connect.CodeUnavailable, format, args...)
}
