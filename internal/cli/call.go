package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"meridian/client"
	"meridian/internal/protocol/grid"
)

// slowCall is how long a call may take before we say that we are still waiting.
const slowCall = 3 * time.Second

func callCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "call ADDRESS METHOD [BODY]",
		Short: "Call a service, and print its reply",
		Long: `Call runs a method once, however many elections, moves and resends that takes. A BODY
of "-" is read from standard input. Put "--" before a BODY that begins with "-".

The reply is printed as it is. Text gets a final newline if it has none; --raw never adds one.`,
		Example: `  meridian call visits add 5
  meridian call visits add -- -2
  meridian call photos put - < cat.jpg`,
		Args:              arguments("ADDRESS", "METHOD", "[BODY]"),
		ValidArgsFunction: completeFirst(completeAddresses),
	}
	return withReply(cmd, "call", (*client.Client).Call)
}

func queryCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "query ADDRESS METHOD [BODY]",
		Short: "Read from a service, and print its reply",
		Long: `Query runs one of a service's read-only handlers, on one replica. It sees every call that
has ended. BODY and the reply are as for "meridian call".`,
		Example:           `  meridian query cart@alice list`,
		Args:              arguments("ADDRESS", "METHOD", "[BODY]"),
		ValidArgsFunction: completeFirst(completeAddresses),
	}
	return withReply(cmd, "query", (*client.Client).Query)
}

// A sender makes a call or a query.
type sender func(c *client.Client, ctx context.Context, address, method string, body []byte) (client.Reply, error)

// withReply has a command send its arguments, and print the reply.
func withReply(cmd *cobra.Command, noun string, send sender) *cobra.Command {
	raw := cmd.Flags().Bool("raw", false, "print exactly the bytes of the reply")
	cmd.RunE = online(func(ctx context.Context, r *remote, args []string) error {
		body, err := callBody(cmd.InOrStdin(), args[2:])
		if err != nil {
			return err
		}
		reply, err := r.send(ctx, noun, send, args[0], args[1], body)
		if err != nil {
			return err
		}
		text := utf8.Valid(reply.Body)
		if r.json {
			fields := map[string]any{"group": reply.Group, "epoch": reply.Epoch}
			if text {
				fields["reply"] = string(reply.Body)
			} else {
				fields["reply_base64"] = reply.Body
			}
			return printJSON(r.out, fields)
		}
		if n := len(reply.Body); text && !*raw && n > 0 && reply.Body[n-1] != '\n' {
			reply.Body = append(reply.Body[:n:n], '\n')
		}
		_, err = r.out.Write(reply.Body)
		return err
	})
	return cmd
}

func callBody(stdin io.Reader, args []string) ([]byte, error) {
	switch {
	case len(args) == 0:
		return nil, nil
	case args[0] != "-":
		return []byte(args[0]), nil
	}
	body, err := io.ReadAll(io.LimitReader(stdin, grid.MaxBodyBytes+1))
	if len(body) > grid.MaxBodyBytes {
		return nil, advise(fmt.Errorf("the body is too large: a call carries at most %s", sizeText(grid.MaxBodyBytes)),
			"Nothing was sent. Split it into several calls.")
	}
	return body, err
}

// probe fails if no gateway answers. The client would wait for a grid that isn't running to come back, which a person doesn't want.
func (r *remote) probe(ctx context.Context) error {
	if probe, err := client.Dial(ctx, r.config); err == nil {
		probe.Close()
	} else if _, answered := errors.AsType[*client.Error](err); !answered {
		return r.explain(err)
	}
	return nil
}

func (r *remote) send(ctx context.Context, noun string, send sender, address, method string, body []byte) (client.Reply, error) {
	if err := r.probe(ctx); err != nil {
		return client.Reply{}, err
	}
	said := make(chan struct{})
	slow := time.AfterFunc(slowCall, func() {
		defer close(said)
		r.note(`Still waiting for %s. If its group is stuck, "meridian status" says on what.`, address)
	})
	reply, err := send(r.client, ctx, address, method, body)
	if !slow.Stop() {
		<-said
	}
	if failed, ok := errors.AsType[*client.Error](err); ok {
		return reply, advise(errors.New(printable(err.Error())), "%s", callAdvice(noun, failed))
	}
	return reply, err
}

func callAdvice(noun string, e *client.Error) string {
	switch {
	case e.Kind == client.ErrOutcomeUnknown:
		return "The call may have run: check before you call again. " + checkStatus
	case e.Code == "unknown_address":
		return checkAddress
	case e.Code == "unauthenticated":
		return checkToken
	case e.Kind == client.ErrRejected && (strings.HasPrefix(e.Detail, "unknown method") || strings.HasPrefix(e.Detail, "unknown query")):
		return "The " + noun + ` had no effect. Check the name: "meridian call" runs a service's Calls, and "meridian query" its Queries.`
	case e.Retryable:
		return "The " + noun + " had no effect, and may be made again. " + checkStatus
	}
	return "The " + noun + " had no effect. Correct it, and " + noun + " again."
}
