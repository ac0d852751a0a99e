package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/client"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/provision"
	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/textfile"
)

const resendPause = 250 * time.Millisecond

// A remote is a grid, as one command sees it.
type remote struct {
	cmd      *cobra.Command
	client   *client.Client
	api      apiv1connect.GridClient
	asOf     func(context.Context) (string, error) // if set, it reads the registry's sequence
	check    func(context.Context) error           // if set, it refuses a grid that is too old for a change
	upToDate atomic.Bool                           // the grid is not older than this program
	config   client.Config
	dir      string      // of a local grid, or empty
	reached  atomic.Bool // a gateway has answered, so one that now doesn't is worth waiting for

	exportedAsOf string // the registry's sequence at which this command's export began

	json        bool
	out, errOut io.Writer
	screen      *screen    // the progress on errOut, if any
	writing     sync.Mutex // held by print and note, for commands that make several requests at once
}

// online makes a cobra command's body from a function that needs a grid.
func online(body func(ctx context.Context, r *remote, args []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		r, err := dial(cmd)
		if err != nil {
			return err
		}
		defer r.close()
		return body(cmd.Context(), r, args)
	}
}

// dial finds the grid that the shared flags name. A flag beats the environment,
// and a local grid's token is never sent to an endpoint that isn't its own.
func dial(cmd *cobra.Command) (r *remote, err error) {
	r = &remote{cmd: cmd, json: wantsJSON(cmd), out: cmd.OutOrStdout(), errOut: cmd.ErrOrStderr()}
	r.config.Timeout, _ = cmd.Flags().GetDuration("timeout")
	r.config.Token = setting(cmd, "token", "MERIDIAN_TOKEN")
	endpoints := namedEndpoints(cmd)
	if pass, _ := cmd.Flags().GetBool("pass"); pass {
		if endpoints, err = r.usePass(endpoints); err != nil {
			return nil, err
		}
	}
	if endpoints == "" {
		if err := r.findLocal(gridDir(cmd)); err != nil {
			return nil, err
		}
	} else if r.config.Gateways = strings.Split(endpoints, ","); r.config.Token == "" {
		return nil, advise(errors.New("--endpoint needs a token"), "Give --token, or set MERIDIAN_TOKEN.")
	}
	if path := setting(cmd, "ca", "MERIDIAN_CA"); path != "" {
		if r.config.CA, err = textfile.Read(path); err != nil {
			return nil, fmt.Errorf("--ca: %w", err)
		}
	}
	if r.client, err = client.New(r.config); err != nil {
		return nil, err
	}
	r.api, r.asOf, r.check = r.client.Grid(), r.readSequence, r.checkBuild
	return r, nil
}

// readSequence gives nothing to a token that may not read it. That may make no change either, and is told so in the right words.
func (r *remote) readSequence(ctx context.Context) (string, error) {
	list, err := askOnce(ctx, r, r.api.ListMoves, &apiv1.ListMovesRequest{Limit: 1})
	if connect.CodeOf(err) == connect.CodePermissionDenied {
		return "", nil
	}
	if err != nil {
		return "", err
	}
	return fmt.Sprint(list.Sequence), nil
}

// usePass signs a token with the key in --dir, and returns where to send it.
func (r *remote) usePass(endpoints string) (string, error) {
	if endpoints != "" && !r.cmd.Flags().Changed("dir") { // the default folder may be another grid's
		return "", advise(fmt.Errorf("--pass would give %s an operator's token for the grid in %s", endpoints, gridDir(r.cmd)), "Name the grid's folder with --dir.")
	}
	plan, err := provision.Open(gridDir(r.cmd))
	if err != nil {
		return "", err
	}
	if !plan.Local() {
		r.config.CA, endpoints = plan.Authority(), cmp.Or(endpoints, strings.Join(plan.Endpoints(), ","))
	}
	r.config.Token, err = plan.Pass()
	return endpoints, err
}

func (r *remote) findLocal(dir string) error {
	manifest, err := localgrid.ReadManifest(dir)
	if errors.Is(err, os.ErrNotExist) && provision.Exists(dir) {
		return advise(fmt.Errorf("the grid in %s is not one that \"meridian up\" has started", dir), "Add --endpoint, since --dir overrides MERIDIAN_ENDPOINT. Or add --pass, which uses the gateways and the key in that folder.")
	} else if err != nil {
		return err
	}
	r.dir, r.config.Gateways = dir, manifest.Gateways
	if r.config.Token == "" {
		r.config.Token = manifest.Token
	}
	return nil
}

func (r *remote) close() { r.client.Close() }

// A procedure is a method of the API's client.
type procedure[Q, A any] func(context.Context, *connect.Request[Q]) (*connect.Response[A], error)

// askOnce makes one attempt at a request.
func askOnce[Q, A any](ctx context.Context, r *remote, call procedure[Q, A], request *Q) (*A, error) {
	var response *connect.Response[A]
	var err error
	if r.check != nil && !suitsOlderGrids(request) {
		err = r.check(ctx)
	}
	if err == nil {
		response, err = call(ctx, connect.NewRequest(request))
	}
	if !unreachable(err) && !untrusted(err) {
		r.reached.Store(true)
	}
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

// ask sends a request until it is answered, and says meanwhile what it waits
// for. All copies have one key, so a change is made once, however late one arrives. They also
// have one sequence, so none undoes a command that is given after this one has ended.
func ask[Q, A any](ctx context.Context, r *remote, call procedure[Q, A], request *Q) (*A, error) {
	ctx, cancel := context.WithTimeout(ctx, r.config.Timeout)
	defer cancel()
	key, asOf := rand.Text(), ""
	keyed := func(ctx context.Context, request *connect.Request[Q]) (_ *connect.Response[A], err error) {
		if asOf == "" && r.asOf != nil && apiv1.MayUndo(request.Msg) {
			if asOf, err = r.asOf(ctx); err != nil {
				return nil, err
			}
		}
		if request.Header().Set(apiv1.KeyHeader, key); asOf != "" {
			request.Header().Set(apiv1.AsOfHeader, asOf)
		}
		return call(ctx, request)
	}
	var waiting error
	barred := 0 // attempts in a row, each of which goes to the next endpoint
	for {
		answer, err := askOnce(ctx, r, keyed, request)
		for overRate(err) && pause(ctx, time.Second) == nil { // a command is many requests, which a token's rate may not allow at once
			answer, err = askOnce(ctx, r, keyed, request)
		}
		if barred++; !barredByProxy(err) {
			barred = 0
		}
		switch {
		case err == nil:
			return answer, nil
		case ctx.Err() != nil && waiting != nil:
			return nil, r.explain(waiting)
		case waiting != nil && turnedAway(err):
			return nil, advise(apiError{err}, "An earlier attempt had no answer, so the request may have taken effect: %s", reason(waiting))
		case ctx.Err() != nil || !r.reached.Load() || !mayHaveHappened(err) || barred >= max(len(r.config.Gateways), 1):
			return nil, r.explain(err)
		case waiting != nil && untrusted(err): // this copy was not sent, which says nothing of an earlier one
			err = waiting
		case waiting == nil || waiting.Error() != err.Error():
			r.note("Waiting: %s", reason(err))
		}
		waiting = err
		if pause(ctx, resendPause) != nil {
			return nil, r.explain(err)
		}
	}
}

// asOfNow makes a procedure's later requests count as given now, so that none undoes a command that comes in between.
func asOfNow[Q, A any](ctx context.Context, r *remote, call procedure[Q, A]) (procedure[Q, A], error) {
	now, err := ask(ctx, r, r.api.ListMoves, &apiv1.ListMovesRequest{Limit: 1})
	if connect.CodeOf(err) == connect.CodePermissionDenied { // so is the change, in the right words
		return call, nil
	}
	return func(ctx context.Context, request *connect.Request[Q]) (*connect.Response[A], error) {
		request.Header().Set(apiv1.AsOfHeader, fmt.Sprint(now.Sequence))
		return call(ctx, request)
	}, err
}

// mayHaveHappened reports whether a request's fate is unknown.
func mayHaveHappened(err error) bool {
	code := connect.CodeOf(err)
	return err != nil && (code == connect.CodeUnavailable || code == connect.CodeDeadlineExceeded || code == connect.CodeCanceled)
}

// turnedAway reports whether a refusal may have come before the request's key was looked at, and so speaks for this copy only.
func turnedAway(err error) bool {
	code := connect.CodeOf(err)
	return refusedByProxy(err) || code == connect.CodeResourceExhausted || code == connect.CodeUnauthenticated || code == connect.CodeInternal
}

func overRate(err error) bool {
	e, ok := errors.AsType[*connect.Error](err)
	return ok && e.Meta().Get("Meridian-Code") == outcome.RateLimited.String()
}

// unreachable reports whether a request failed before it was sent.
func unreachable(err error) bool {
	failed, ok := errors.AsType[*net.OpError](err)
	return ok && failed.Op == "dial"
}

func pause(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return errors.New("interrupted")
	}
}

type message = proto.Message

// print writes a result: m if JSON is wanted, or else whatever text writes.
func (r *remote) print(m message, text func(io.Writer)) error {
	r.writing.Lock()
	defer r.writing.Unlock()
	if r.json {
		return printJSON(r.out, plain(m))
	}
	var b strings.Builder
	text(&b)
	_, err := io.WriteString(r.out, b.String())
	return err
}

// say is print for one line of text.
func (r *remote) say(m message, format string, args ...any) error {
	return r.print(m, func(w io.Writer) { fmt.Fprintf(w, format+"\n", args...) })
}

// note tells the operator something that is not part of the result.
func (r *remote) note(format string, args ...any) {
	r.writing.Lock()
	defer r.writing.Unlock()
	if r.screen != nil {
		r.screen.clear()
	}
	fmt.Fprintln(r.errOut, printable(fmt.Sprintf(format, args...)))
}
