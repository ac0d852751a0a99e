package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	apiv1 "meridian/api/v1"
)

// completionTimeout is how long a shell may hang on a grid that doesn't answer.
const completionTimeout = 2 * time.Second

// completeFromGrid offers what list returns, or nothing if the grid can't be asked.
func completeFromGrid(list func(ctx context.Context, r *remote, typed string) ([]string, error)) cobra.CompletionFunc {
	return func(cmd *cobra.Command, _ []string, typed string) (offers []string, _ cobra.ShellCompDirective) {
		r, err := dial(cmd)
		if err != nil {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		defer r.close()
		ctx, cancel := context.WithTimeout(cmd.Context(), completionTimeout)
		defer cancel()
		all, _ := list(ctx, r, typed)
		for _, offer := range all {
			if strings.HasPrefix(offer, typed) {
				offers = append(offers, offer)
			}
		}
		return offers, cobra.ShellCompDirectiveNoFileComp
	}
}

// completeFirst completes a command's first argument and no other.
func completeFirst(complete cobra.CompletionFunc) cobra.CompletionFunc {
	return func(cmd *cobra.Command, args []string, typed string) ([]string, cobra.ShellCompDirective) {
		if len(args) > 0 {
			return nil, cobra.ShellCompDirectiveDefault
		}
		return complete(cmd, args, typed)
	}
}

var completeAddresses = completeFromGrid(func(ctx context.Context, r *remote, typed string) (offers []string, err error) {
	request := &apiv1.ListServicesRequest{Search: typed}
	if typed != "" {
		request.After = typed[:len(typed)-1] // skips most addresses that contain it but don't begin with it
	}
	list, err := askOnce(ctx, r, r.api.ListServices, request)
	for _, s := range list.GetServices() {
		offers = append(offers, fmt.Sprintf("%s\ton group %d", s.Address, s.Group))
	}
	return offers, err
})

var completeGroups = completeFromGrid(func(ctx context.Context, r *remote, _ string) (offers []string, err error) {
	directory, err := askOnce(ctx, r, r.api.Directory, &apiv1.DirectoryRequest{})
	for _, g := range directory.GetGroups() {
		if !g.Retired {
			offers = append(offers, fmt.Sprintf("%d\t%s", g.Group, counted(int(g.Services), "service")))
		}
	}
	return offers, err
})

func completeMoves(active bool) cobra.CompletionFunc {
	return completeFromGrid(func(ctx context.Context, r *remote, _ string) (offers []string, err error) {
		list, err := askOnce(ctx, r, r.api.ListMoves, &apiv1.ListMovesRequest{Active: active, Limit: 200})
		for _, m := range list.GetMoves() {
			offers = append(offers, fmt.Sprintf("%d\t%s, %s", m.Id, m.Address, word(m.Phase)))
		}
		return offers, err
	})
}
