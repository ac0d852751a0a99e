package client

import (
	"context"
	"errors"
	"strconv"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/outcome"
)

// inOrder gives a change the registry's present sequence, unless it has one. Should it be held up on its way, it can't then
// undo a later change.
func (c *Client) inOrder(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if !apiv1.MayUndo(request.Any()) || request.Header().Get(apiv1.AsOfHeader) != "" {
			return next(ctx, request)
		}
		list, err := c.grid.ListMoves(ctx, connect.NewRequest(&apiv1.ListMovesRequest{Limit: 1}))
		if connect.CodeOf(err) == connect.CodePermissionDenied { // so is the change, in the right words
			return next(ctx, request)
		} else if err != nil {
			return nil, err
		}
		request.Header().Set(apiv1.AsOfHeader, strconv.FormatUint(list.Msg.Sequence, 10))
		defer request.Header().Del(apiv1.AsOfHeader) // its caller may use the request for another change
		response, err := next(ctx, request)
		if refusal, ok := errors.AsType[*connect.Error](err); ok && refusal.Meta().Get("Meridian-Code") == outcome.RateLimited.String() {
			select { // the reading may have used up the token's rate, as it would at every try
			case <-time.After(time.Second):
				return next(ctx, request)
			case <-ctx.Done():
			}
		}
		return response, err
	}
}
