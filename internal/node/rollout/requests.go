package rollout

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"meridian/api/v1/apiv1connect"
	"meridian/client"
	"meridian/internal/platform/process"
)

type procedure[Q, A any] func(context.Context, *connect.Request[Q]) (*connect.Response[A], error)

// retry rides out the switch of the gateways and the registry. Every step may be repeated.
func retry[Q, A any](ctx context.Context, r *Rollout, call procedure[Q, A], request *Q) (*A, error) {
	for began := time.Now(); ; process.Sleep(ctx, poll) {
		if r.Tend != nil {
			r.Tend()
		}
		answer, err := askOnce(ctx, call, request)
		waitLimit := requestTimeout * time.Duration(max(len(r.Client.Gateways), 1)) // a silent gateway uses up an attempt, and the client then leaves it
		if r.reached = r.reached || err == nil; r.reached {
			waitLimit = max(waitLimit, outageTimeout)
		}
		if !mayHaveHappened(err) || ctx.Err() != nil {
			return answer, err
		} else if time.Since(began) > waitLimit {
			return nil, fmt.Errorf("the grid has not answered for %v: %w", waitLimit, err)
		}
	}
}

func askOnce[Q, A any](ctx context.Context, call procedure[Q, A], request *Q) (*A, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := call(ctx, connect.NewRequest(request))
	if err != nil && strings.HasSuffix(err.Error(), "404 Not Found") { // the client calls any answer that isn't the API's a doubt
		return nil, connect.NewError(connect.CodeUnimplemented, err)
	} else if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

func mayHaveHappened(err error) bool {
	return slices.Contains([]connect.Code{connect.CodeUnavailable, connect.CodeDeadlineExceeded, connect.CodeCanceled}, connect.CodeOf(err))
}

// askGateway makes one attempt at one gateway.
func askGateway[Q, A any](ctx context.Context, r *Rollout, url string,
	call func(apiv1connect.GridClient, context.Context, *connect.Request[Q]) (*connect.Response[A], error), request *Q,
) error {
	config := r.Client
	config.Gateways = []string{url}
	gateway, err := client.New(config)
	if err != nil {
		return err
	}
	defer gateway.Close()
	_, err = askOnce(ctx, func(ctx context.Context, q *connect.Request[Q]) (*connect.Response[A], error) {
		return call(gateway.Grid(), ctx, q)
	}, request)
	return err
}
