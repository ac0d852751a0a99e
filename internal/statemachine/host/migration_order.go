package host

import (
	"bytes"
	"encoding/binary"
	"slices"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/migrations"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/instances"
	"meridian/internal/statemachine/host/modules"
)

// A migrationOrder is the body of a grid.KindMigrate. Before format 26 that ended with the method.
type migrationOrder struct {
	module modules.Hash
	method []byte
	run    uint64
	// For a partition: all that is to be in force, or else only what it has missed.
	plan      migrations.Plan
	isInForce bool
	confirmed []uint64 // only a row has these: see control.InForce
}

// endOfMethod is in no text.
var endOfMethod = []byte{0xff}

// The byte after the run says what follows. Lower values are of formats 26 and 27.
const (
	missedFollow = 2 + iota
	inForceFollow
)

func encodeMigration(m *control.Migrate) []byte {
	b := binary.BigEndian.AppendUint64(slices.Concat(m.Module, []byte(m.Method), endOfMethod), m.Run)
	if m.InForce != nil {
		return appendPlan(append(b, inForceFollow), m.InForce.Migrations)
	}
	return appendPlan(append(b, missedFollow), m.Missed)
}

func decodeMigration(body []byte) *migrationOrder {
	method, rest, _ := bytes.Cut(body[len(modules.Hash{}):], endOfMethod)
	order := &migrationOrder{module: modules.Hash(body), method: method}
	if len(rest) <= 8 {
		return order
	}
	if order.run, order.isInForce = binary.BigEndian.Uint64(rest), rest[8] == inForceFollow; rest[8] < missedFollow {
		order.plan = instances.ReadMissed27(rest[9:])
	} else {
		order.plan = readPlan(rest[9:])
	}
	return order
}

func appendPlan(b []byte, plan migrations.Plan) []byte {
	b = wire.Uint(b, len(plan))
	for _, m := range plan {
		b = wire.Bytes(wire.Fixed(b, m.Run), m.Name)
	}
	return b
}

func readPlan(b []byte) (plan migrations.Plan) {
	r := wire.Read(b)
	for range r.Count() {
		plan = append(plan, &apiv1.ClassMigration{Run: r.Fixed(), Name: string(r.Bytes())})
	}
	return plan
}
