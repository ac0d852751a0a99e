package registry

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/registry/request"
)

// TestScenarios runs the scripts in testdata; -rewrite updates what they expect. The steps are:
//
//	found G S     add G groups, and deal services s1 to sS out to them
//	command       submit each of the lines that follow, as request.Commands, all in one entry
//	resend N      submit command N again
//	query         ask the request.Query that follows
//	from G        group G sends the control.Messages that follow
//	finish M      both ends take a move from wherever it is to its end
//	down G, up G  group G stops and resumes acknowledging
//	by-hand       from now on, groups compile a module only with "compile G"
//	pass D        let time go by, with the entries that the registry asks for
//	jump D        the next entry's stamp is that much later
//
// After each step the script shows what groups were told, what was answered, and the moves that changed.
// A second replica is restarted from its disk after each, and has to stay the same as the first.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata/stories", func(t *testing.T, path string) {
		s := &scenario{harness: newHarness(t, true), requests: make(map[uint64]machine.Request), replies: make(map[uint64]proto.Message)}
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			s.out.Reset()
			s.step(d)
			s.settle()
			s.twin.restart(t)
			s.show(d.Cmd != "found" && d.Cmd != "finish")
			return s.out.String()
		})
	})
}

type scenario struct {
	*harness
	out      strings.Builder
	byHand   bool
	modules  []told // not yet compiled
	requests map[uint64]machine.Request
	replies  map[uint64]proto.Message // of the right type for each
	sequence uint64
}

func (s *scenario) step(d *datadriven.TestData) {
	number := func(i int) uint32 { return uint32(must(strconv.Atoi(d.CmdArgs[i].Key))(s.t)) }
	switch d.Cmd {
	case "found":
		s.found(number(0), number(1))
		s.told, s.lastID = nil, 1000
	case "command":
		s.commands(d.Input)
	case "resend":
		s.apply(machine.Inputs(nil).Request(s.requests[1000+uint64(number(0))]))
	case "query":
		q := parse(s.t, d.Input, new(request.Query))
		body := bodyOf(q)
		fmt.Fprintln(&s.out, outcome(body, s.query(q, body)))
	case "from":
		var messages []*control.Message
		for line := range strings.Lines(d.Input) {
			messages = append(messages, parse(s.t, line, new(control.Message)))
		}
		s.apply(s.slice(nil, number(0), messages...))
	case "finish":
		m := s.listMoves(&apiv1.ListMovesRequest{Ids: []uint64{uint64(number(0))}}).Moves[0]
		s.apply(s.slice(nil, m.Source, begun(m.Id, m.Bytes)))
		s.apply(s.slice(nil, m.Destination, prepared(m.Id)))
		s.apply(s.slice(s.slice(nil, m.Source, left(m.Id)), m.Destination, settled(m.Id)))
	case "down", "up":
		s.down[number(0)] = d.Cmd == "down"
	case "by-hand":
		s.byHand = true
	case "compile":
		for _, m := range s.modules {
			if m.to == number(0) {
				s.apply(s.slice(nil, m.to, &control.Message{Kind: &control.Message_ModuleReady{ModuleReady: &control.ModuleReady{Hash: m.GetModule().Hash}}}))
			}
		}
	case "pass":
		s.pass(must(time.ParseDuration(d.CmdArgs[0].Key))(s.t))
	case "jump":
		s.now = s.now.Add(must(time.ParseDuration(d.CmdArgs[0].Key))(s.t))
		s.apply(nil)
	default:
		s.t.Fatalf("unknown step %q", d.Cmd)
	}
}

func (s *scenario) commands(lines string) {
	var in machine.Inputs
	for line := range strings.Lines(lines) {
		c := parse(s.t, line, new(request.Command))
		r := s.request(c)
		s.requests[r.ID], s.replies[r.ID], in = r, bodyOf(c), in.Request(r)
	}
	s.apply(in)
}

func (s *scenario) settle() {
	if !s.byHand {
		s.compile(0)
	}
	s.acknowledge()
}

func (s *scenario) show(messages bool) {
	for _, m := range s.told {
		if m.GetModule() != nil {
			s.modules = append(s.modules, m)
		}
		if messages {
			fmt.Fprintf(&s.out, "to %d: %s\n", m.to, text(m.Message))
		}
	}
	for _, id := range slices.Sorted(maps.Keys(s.responses)) {
		for _, response := range s.responses[id] {
			_, err := request.Decode(response, s.replies[id])
			fmt.Fprintf(&s.out, "answer %d: %s\n", id-1000, outcome(s.replies[id], err))
		}
	}
	list := s.listMoves(&apiv1.ListMovesRequest{ChangedSince: &s.sequence})
	for _, m := range list.Moves {
		fmt.Fprintln(&s.out, describe(m))
	}
	s.told, s.sequence = nil, list.Sequence
	clear(s.responses)
}

func describe(m *apiv1.Move) string {
	line := fmt.Sprintf("move %d of %s, %d to %d: %s", m.Id, m.Address, m.Source, m.Destination, m.Phase.Word())
	if m.TimeLeft != nil {
		line += fmt.Sprintf(", %d of %d bytes at %d/s, %v left", m.Copied, m.Bytes, m.BytesPerSecond, m.TimeLeft.AsDuration())
	}
	switch {
	case m.AbortReason != "":
		return line + ", " + m.AbortReason
	case m.WaitingFor != "":
		return line + ", waits for " + m.WaitingFor
	}
	return line + ", " + text(m.Receipt)
}

func parse[M proto.Message](t fataler, text string, m M) M {
	return must(m, prototext.Unmarshal([]byte(text), m))(t)
}

// bodyOf returns an empty body of the response to a command or a query, or nil if that has none.
func bodyOf(m proto.Message) proto.Message {
	r := m.ProtoReflect()
	kind := r.WhichOneof(r.Descriptor().Oneofs().ByName("kind"))
	if kind == nil {
		return nil
	}
	return map[protoreflect.Name]proto.Message{
		"where": new(apiv1.WhereResponse), "deploy": new(apiv1.DeployResponse), "upgrade": new(apiv1.UpgradeResponse),
		"delete": new(apiv1.DeleteResponse), "order": new(apiv1.OrderResponse), "dry_run": new(apiv1.OrderResponse),
		"cancel": new(apiv1.CancelResponse), "steer": new(apiv1.SteerResponse), "add_group": new(apiv1.AddGroupResponse),
		"services": new(apiv1.ListServicesResponse), "moves": new(apiv1.ListMovesResponse), "survey": new(request.Survey),
		"directory": new(apiv1.DirectoryResponse), "tokens": new(apiv1.ListTokensResponse),
		"revocations": new(request.Revocations), "audit": new(apiv1.AuditResponse),
	}[kind.Name()]
}

func outcome(body proto.Message, err error) string {
	if refusal, ok := err.(*request.Refusal); ok {
		return fmt.Sprintf("%v: %s", refusal.Code, refusal.Reason)
	}
	if body == nil {
		return "ok"
	}
	return text(body)
}

// text is like prototext, but stable, and without what would only be noise: moves go by their ids, and
// modules by their code.
func text(m proto.Message) string {
	var parts []string
	r := m.ProtoReflect()
	for i := range r.Descriptor().Fields().Len() {
		field := r.Descriptor().Fields().Get(i)
		switch name := field.Name(); {
		case !r.Has(field) || slices.Contains([]protoreflect.Name{"sequence", "at", "destination_index", "code", "autopilot"}, name):
		case field.IsList():
			for list, j := r.Get(field).List(), 0; j < list.Len(); j++ {
				parts = append(parts, string(name)+valueText(list.Get(j)))
			}
		default:
			parts = append(parts, string(name)+valueText(r.Get(field)))
		}
	}
	return strings.Join(parts, " ")
}

func valueText(v protoreflect.Value) string {
	switch v := v.Interface().(type) {
	case protoreflect.Message:
		if m, ok := v.Interface().(*apiv1.Move); ok {
			return fmt.Sprintf("{%d %s}", m.Id, m.Address)
		}
		return "{" + text(v.Interface()) + "}"
	case []byte:
		for _, code := range []string{"code", "v2"} {
			if sha256.Sum256([]byte(code)) == [32]byte(v) {
				return ":#" + code
			}
		}
	case string:
		return ":`" + v + "`"
	}
	return fmt.Sprint(":", v)
}
