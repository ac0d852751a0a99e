package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"meridian/client"
)

func listenCommand() *cobra.Command {
	var after string
	var count uint
	cmd := &cobra.Command{
		Use:   "listen ADDRESS TOPIC",
		Short: "Print the events that a service publishes",
		Long: `Listen prints a topic's new events until it is interrupted: a line for each, with its id and
its body. A body that is not one line of text is quoted. Where events have been missed, a
line in brackets says so. With --json, each line is an object.`,
		Example: `  meridian listen room@lobby messages
  meridian listen room@lobby messages --after 0 --count 10`,
		Args:              arguments("ADDRESS", "TOPIC"),
		ValidArgsFunction: completeFirst(completeAddresses),
		RunE: online(func(ctx context.Context, r *remote, args []string) error {
			if err := r.probe(ctx); err != nil {
				return err
			}
			s, err := r.client.Subscribe(ctx, args[0], args[1], after)
			if err != nil {
				return explainSubscription(ctx, err)
			}
			defer s.Close()
			for printed := uint(0); count == 0 || printed < count; {
				e, err := s.Next()
				if err != nil {
					return explainSubscription(ctx, err)
				}
				if err := writeEvent(r.out, e, r.json); err != nil {
					return err
				}
				if !e.Gap {
					printed++
				}
			}
			return nil
		}),
	}
	cmd.Flags().StringVar(&after, "after", "", "begin after the event with this `id`; 0 for all that are kept")
	cmd.Flags().UintVar(&count, "count", 0, "end after this many events")
	return cmd
}

func explainSubscription(ctx context.Context, err error) error {
	failed, ok := errors.AsType[*client.Error](err)
	if ctx.Err() != nil {
		return nil
	} else if !ok {
		return err
	}
	advice := "Check the address, the topic, and what the token allows."
	if failed.Code == "unauthenticated" {
		advice = checkToken
	} else if failed.Retryable {
		advice = "To go on, give the last id as --after. " + checkStatus
	}
	return advise(errors.New(printable(err.Error())), "%s", advice)
}

func writeEvent(w io.Writer, e client.Event, asJSON bool) (err error) {
	text := string(e.Body)
	switch {
	case asJSON && e.Gap:
		err = json.NewEncoder(w).Encode(map[string]any{"id": e.ID, "gap": true})
	case asJSON && utf8.Valid(e.Body):
		err = json.NewEncoder(w).Encode(map[string]any{"id": e.ID, "body": text})
	case asJSON:
		err = json.NewEncoder(w).Encode(map[string]any{"id": e.ID, "body_base64": e.Body})
	case e.Gap:
		_, err = fmt.Fprintln(w, "[some events are no longer kept]")
	case !utf8.Valid(e.Body) || strings.HasPrefix(text, `"`) || strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsGraphic(r) }):
		_, err = fmt.Fprintf(w, "%s %q\n", e.ID, text)
	default:
		_, err = fmt.Fprintln(w, e.ID, text)
	}
	return err
}
