package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/textfile"
)

// A plan is a file of moves, one to a line, that a person can review and edit.
// What a dry run prints with --json has the same fields, and is a plan too.
type plan struct {
	Moves []plannedMove `toml:"moves" json:"moves"`
}

type plannedMove struct {
	Address string `toml:"address" json:"address"`
	// Source, if given, guards against a plan that was reviewed for another placement.
	Source      *uint32 `toml:"source" json:"source"`
	Destination *uint32 `toml:"destination" json:"destination"`
}

// UnmarshalJSON takes the other keys of a dry run's move too.
func (m *plannedMove) UnmarshalJSON(text []byte) error {
	type fields plannedMove
	return decodePartOf(new(apiv1.Move), text, (*fields)(m))
}

// decodePartOf decodes those keys of a printed message that v has. It refuses a key that the message lacks, since that may be one of v's, misspelt.
func decodePartOf(printed proto.Message, text []byte, v any) error {
	var keys map[protoreflect.Name]json.RawMessage
	if err := textfile.JSON(text, &keys); err != nil {
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		if printed.ProtoReflect().Descriptor().Fields().ByName(key) == nil {
			return fmt.Errorf("it has a key that plans don't: %q", key)
		}
	}
	return json.Unmarshal(text, v)
}

func parsePlan(text []byte) (p plan, err error) {
	if bytes.HasPrefix(bytes.TrimSpace(text), []byte("{")) {
		err = decodePartOf(new(apiv1.OrderResponse), text, &p)
	} else {
		err = textfile.TOML(text, &p)
	}
	if err != nil {
		return p, err
	}
	if p.Moves == nil { // as in the empty file that a failed dry run leaves
		return p, errors.New("it has no list of moves")
	}
	for i, m := range p.Moves {
		if m.Address == "" || m.Destination == nil {
			return p, fmt.Errorf("move %d needs an address and a destination", i+1)
		}
	}
	return p, nil
}

// loadPlan checks a plan against the grid, and waits for those of its moves that are under way, so a plan that was interrupted
// can be applied again. It returns the whole plan: what is in place must shut out older orders too.
func (o *ordering) loadPlan(ctx context.Context, r *remote, path string) (*apiv1.OrderRequest, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	p, err := parsePlan(text)
	if err != nil {
		return nil, advise(fmt.Errorf("%s is not a plan: %w", path, err),
			`A plan reads: moves = [{address = "visits", source = 0, destination = 2}]. --save writes one.`)
	}
	whole := new(apiv1.OrderRequest)
	for _, m := range p.Moves {
		whole.Moves = append(whole.Moves, &apiv1.Placement{Address: m.Address, Group: *m.Destination})
	}
	for {
		found, err := p.progress(ctx, r)
		switch {
		case err != nil:
			return nil, err
		case len(found.stale) > 0:
			return nil, advise(errorOf(found.stale), "Nothing was moved. Make a new plan, or correct %s.", path)
		case len(found.underWay) > 0:
			r.note("Already under way: %s.", counted(len(found.underWay), "move"))
		}
		if len(found.underWay) == 0 || o.noWait || o.forecasts() {
			if found.inPlace > 0 {
				r.note("Already in place: %s.", counted(found.inPlace, "service"))
			}
			return &apiv1.OrderRequest{Moves: whole.Moves, AcceptInPlace: true, Goal: goalName(whole)}, nil
		}
		ended, err := follow(ctx, r, &apiv1.ListMovesRequest{Ids: found.underWay})
		if err != nil {
			return nil, err
		}
		if err := failures(&apiv1.OrderResponse{Moves: ended}); err != nil { // somebody may have cancelled it
			return nil, err
		}
	}
}

// A planProgress is how far the grid has come with a plan.
type planProgress struct {
	inPlace  int
	underWay []uint64 // moves that are as planned
	stale    []string // why the plan is out of date
}

func (p plan) progress(ctx context.Context, r *remote) (found planProgress, err error) {
	services, moves, err := p.lookUp(ctx, r)
	if err != nil {
		return found, err
	}
	for _, m := range p.Moves {
		s := services[m.Address]
		switch move := moves[s.GetMove()]; {
		case s == nil:
			found.stale = append(found.stale, fmt.Sprintf("the plan has %s, but there is no such service", m.Address))
		case move != nil && move.Destination != *m.Destination:
			found.stale = append(found.stale, fmt.Sprintf("the plan has %s go to group %d, but it is in move %d to group %d", m.Address, *m.Destination, move.Id, move.Destination))
		case move != nil:
			found.underWay = append(found.underWay, move.Id)
		case s.Group == *m.Destination:
			found.inPlace++
		case m.Source != nil && s.Group != *m.Source:
			found.stale = append(found.stale, fmt.Sprintf("the plan has %s on group %d, but it is on group %d", m.Address, *m.Source, s.Group))
		}
	}
	return found, nil
}

// lookUp returns a plan's services, and the moves that they are in.
func (p plan) lookUp(ctx context.Context, r *remote) (map[string]*apiv1.Service, map[uint64]*apiv1.Move, error) {
	if len(p.Moves) == 0 {
		return nil, nil, nil
	}
	request := &apiv1.ListServicesRequest{Limit: uint32(len(p.Moves))}
	for _, m := range p.Moves {
		request.Addresses = append(request.Addresses, m.Address)
	}
	list, err := ask(ctx, r, r.api.ListServices, request)
	services, moves := map[string]*apiv1.Service{}, map[uint64]*apiv1.Move{}
	var ids []uint64
	for _, s := range list.GetServices() {
		if services[s.Address] = s; s.Move != 0 {
			ids = append(ids, s.Move)
		}
	}
	if len(ids) == 0 {
		return services, nil, err
	}
	listed, err := ask(ctx, r, r.api.ListMoves, &apiv1.ListMovesRequest{Ids: ids})
	for _, m := range listed.GetMoves() {
		moves[m.Id] = m
	}
	return services, moves, err
}

// planText is a dry run as a plan, with its forecast in comments.
func planText(dry *apiv1.OrderResponse) []byte {
	var forecast strings.Builder
	writeForecast(&forecast, dry)
	for _, refusal := range refusalTexts(dry.Refusals) {
		fmt.Fprintln(&forecast, printable(refusal))
	}
	b := []byte("# A plan for \"meridian move --plan\". Lines may be changed or taken out.\n#\n")
	for line := range strings.Lines(forecast.String()) {
		b = fmt.Appendln(b, strings.TrimSpace("# "+line))
	}
	b = append(b, "\nmoves = [\n"...)
	for _, m := range dry.Moves {
		b = fmt.Appendf(b, "  {address = %q, source = %d, destination = %d}, # %s\n", m.Address, m.Source, m.Destination, sizeText(m.Bytes))
	}
	return append(b, "]\n"...)
}

func (o *ordering) showForecast(r *remote, dry *apiv1.OrderResponse) error {
	if o.save != "" {
		if err := os.WriteFile(o.save, planText(dry), 0o666); err != nil {
			return err
		}
		defer r.note("Nothing was moved. Review %s, and then run \"meridian move --plan %[1]s\".", o.save)
	}
	err := r.print(dry, func(w io.Writer) {
		if len(dry.Moves) > 0 {
			t := newTable(w, "SERVICE", "GROUPS", "STATE")
			for _, m := range dry.Moves[:min(len(dry.Moves), listedMoves)] {
				t.row(m.Address, routeText(m), sizeText(m.Bytes))
			}
			t.flush()
			if rest := len(dry.Moves) - listedMoves; rest > 0 {
				fmt.Fprintf(w, "and %d more: --save FILE lists them all.\n", rest)
			}
			fmt.Fprintln(w)
		}
		writeForecast(w, dry)
	})
	return errors.Join(err, errorOf(refusalTexts(dry.Refusals)))
}

func writeForecast(w io.Writer, dry *apiv1.OrderResponse) {
	if len(dry.Moves) == 0 {
		fmt.Fprintln(w, "Nothing to move.")
		return
	}
	f := dry.Forecast
	t := newTable(w, "GROUP", "CPU", "LOG", "SERVICES", "STATE")
	for _, g := range f.GetGroups() {
		if !slices.ContainsFunc(dry.Moves, func(m *apiv1.Move) bool { return m.Source == g.Group || m.Destination == g.Group }) {
			continue
		}
		t.row(g.Group, change(percentText(g.BusyBefore), percentText(g.BusyAfter)), change(percentText(g.LogBefore), percentText(g.LogAfter)),
			change(countText(float64(g.ServicesBefore)), countText(float64(g.ServicesAfter))),
			change(sizeText(g.BytesBefore), sizeText(g.BytesAfter)))
	}
	t.flush()
	fmt.Fprintf(w, "\n%s would copy %s, in about %s.\n",
		counted(len(dry.Moves), "move"), sizeText(f.GetBytes()), durationText(f.GetTime().AsDuration()))
	for _, warning := range f.GetWarnings() {
		fmt.Fprintf(w, "Warning: %s.\n", warning)
	}
}

func change(before, after string) string {
	if before == after {
		return before
	}
	return before + " → " + after
}
