package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"meridian/internal/gateway/router"
	"meridian/internal/node/provision"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/request"
)

const (
	registryTimeout = 5 * time.Second
	registryRetry   = 100 * time.Millisecond
	introduceEvery  = 2 * time.Second
)

// addFirstGroups tells the registry, which starts empty, of the groups that the grid began with. Every
// gateway does so at every start, since the registry ignores a group that it has, or has retired.
func (n *node) addFirstGroups(ctx context.Context, r *router.Router, groups []grid.GroupID) {
	for _, group := range groups {
		command := &request.Command{
			Subject: n.self.ID().String(),
			Kind:    &request.Command_AddGroup{AddGroup: provision.AddGroupRequest(&n.config.Grid, group)},
		}
		for !submit(ctx, r, command) {
			if !process.Sleep(ctx, registryRetry) {
				return
			}
		}
	}
}

// introduce has a replica that the grid didn't begin with greet every gateway, again and again. One that was away when it came could
// else hear of it only from the registry, which may be down, or be replaced itself. The address is in the certificate, so nobody's word is taken.
func (n *node) introduce(ctx context.Context) {
	own := n.self.ID().Group
	first := own == grid.Registry || slices.Contains(n.config.Grid.Groups()[:n.config.Grid.FirstGroups], own)
	if own == grid.Gateways || first && n.self.Generation <= 1 {
		return
	}
	for process.Sleep(ctx, introduceEvery) {
		for _, index := range n.directory.Gateways() {
			n.transport.Send(grid.NodeID{Group: grid.Gateways, Index: index}, grid.Urgent, []byte{byte(grid.FrameProbe)})
		}
	}
}

// submit reports whether the registry has decided on a command, either way.
func submit(ctx context.Context, r *router.Router, command *request.Command) bool {
	done := make(chan error, 1)
	r.Submit(grid.Registry, command.Encode(), registryTimeout, func(response []byte, err error) {
		if err == nil {
			_, err = request.Decode(response, nil)
		}
		done <- err
	})
	select {
	case err := <-done:
		refusal, refused := errors.AsType[*request.Refusal](err)
		return err == nil || refused && refusal.Code != request.Response_UNAVAILABLE
	case <-ctx.Done():
		return false
	}
}
