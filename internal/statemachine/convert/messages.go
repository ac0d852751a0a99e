package convert

import (
	"cmp"
	"fmt"

	"google.golang.org/protobuf/proto"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/layout"
	"meridian/internal/statemachine/registry/record"
)

// editRegistry needs no reader of its own: the registry has always saved messages of protobuf.
func (c *checkpoint) editRegistry(from, to layouts, edit func(*record.State) error) error {
	state := new(record.State)
	if err := proto.Unmarshal(c.logic, state); err != nil {
		return err
	}
	if state.Format != uint32(from.registry) {
		return fmt.Errorf("the registry's state has the format %d", state.Format)
	}
	state.Format = uint32(to.registry)
	if err := edit(state); err != nil {
		return err
	}
	c.logic = control.Append(nil, state)
	return nil
}

// editHost changes the message that a host's checkpoint begins with, from format 27 on. What follows it stays as it is.
func (c *checkpoint) editHost(from, to layouts, edit func(*layout.Host) error) error {
	host, r := new(layout.Host), wire.Read(c.logic)
	if format := r.Uint(); format != uint64(from.host) {
		return fmt.Errorf("the host's state has the format %d", format)
	}
	if err := cmp.Or(proto.Unmarshal(r.Bytes(), host), r.Err()); err != nil {
		return err
	}
	if err := edit(host); err != nil {
		return err
	}
	c.logic = append(wire.Bytes([]byte{to.host}, control.Append(nil, host)), r.Rest()...)
	return nil
}
