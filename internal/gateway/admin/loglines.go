package admin

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/sandbox/wasm"
	"meridian/internal/statemachine/registry/request"
)

const (
	maxLogLines      = 20_000 // of a response: a byte of output can be a line
	maxFuncNameBytes = 200
	maxCachedNames   = 200_000
)

// logLines turns one group's records into plain text.
type logLines struct {
	address string // that was asked for
	group   uint32
	all     []*apiv1.LogLine
	names   map[string][]string // by module
}

func (l *logLines) missing(format string, args ...any) {
	l.all = append(l.all, &apiv1.LogLine{Kind: apiv1.LogLine_KIND_DROPPED, Text: fmt.Sprintf(format, args...), Group: l.group})
}

var handlerKinds = map[sandbox.Kind]string{
	sandbox.KindCall: "call", sandbox.KindOutcome: "outcome", sandbox.KindTimer: "timer", sandbox.KindTimeout: "timeout", sandbox.KindMigration: "migration",
}

func (l *logLines) addRecord(encoded []byte, namesOf func(module []byte) []string) {
	r := new(control.LogRecord)
	if proto.Unmarshal(encoded, r) != nil {
		l.missing("a record can't be read")
		return
	}
	instance := ""
	if key := grid.InstanceKey(l.address); key != "" && key != r.Key {
		return
	} else if key == "" && r.Key != "" {
		instance = plainText(grid.InstanceAddress(l.address, r.Key))
	}
	if len(l.all) > maxLogLines {
		newer := l.all[len(l.all)-maxLogLines/2:]
		l.all = nil
		l.missing("older lines have been dropped to make room")
		l.all = append(l.all, newer...)
	}
	at, handler := timestamppb.New(time.Unix(0, r.Time)), plainText(handlerKinds[sandbox.Kind(r.Kind)]+" "+string(r.Method))
	add := func(kind apiv1.LogLine_Kind, text string) {
		l.all = append(l.all, &apiv1.LogLine{Kind: kind, Time: at, Handler: handler, Text: plainText(text), Group: l.group, Instance: instance})
	}
	if r.Callee != "" {
		handler = plainText("send to " + r.Callee)
		add(apiv1.LogLine_KIND_SEND, map[bool]string{false: "rejected: ", true: "lost: "}[r.Lost]+string(r.Error))
		return
	}
	for line := range strings.Lines(string(r.Output)) {
		add(apiv1.LogLine_KIND_OUTPUT, strings.TrimRight(line, "\r\n"))
	}
	if r.DroppedBytes > 0 {
		add(apiv1.LogLine_KIND_DROPPED, fmt.Sprintf("%d bytes of its output were dropped: a handler may print %d", r.DroppedBytes, sandbox.MaxOutput))
	}
	if r.Error != nil {
		add(apiv1.LogLine_KIND_ERROR, "failed: "+string(r.Error))
	}
	names, known := l.names[string(r.Module)]
	if !known && len(r.Stack) > 0 {
		names = namesOf(r.Module)
		l.names[string(r.Module)] = names
	}
	for _, index := range r.Stack {
		if names == nil {
			add(apiv1.LogLine_KIND_STACK, fmt.Sprint("  in function ", index))
		} else if int(index) < len(names) { // the others are the sandbox's
			add(apiv1.LogLine_KIND_STACK, "  in "+names[index])
		}
	}
}

// plainText writes as escapes all that could steer a terminal, begin a line or reverse the text.
func plainText(s string) string {
	var b strings.Builder
	for len(s) > 0 {
		r, size := utf8.DecodeRuneInString(s)
		switch {
		case r == '\t':
			b.WriteString("    ")
		case unicode.IsGraphic(r) && (r != utf8.RuneError || size > 1):
			b.WriteRune(r)
		default:
			b.WriteString(strings.Trim(strconv.QuoteToASCII(s[:size]), `"`))
		}
		s = s[size:]
	}
	return b.String()
}

// funcNames caches the names of the functions of modules that have lately trapped.
type funcNames struct {
	mu       sync.Mutex // held while a module is fetched, so that the gateway holds one at a time
	byModule map[string][]string
	count    int
}

// namesOf returns nil if the registry doesn't give the module.
func (s *Server) namesOf(ctx context.Context, hash []byte) []string {
	c := &s.funcNames
	c.mu.Lock()
	defer c.mu.Unlock()
	if names := c.byModule[string(hash)]; names != nil {
		return names
	}
	module := new(apiv1.Module)
	if _, err := s.query(watching(ctx), &request.Query{Kind: &request.Query_Module{Module: hash}}, module, queryTimeout); err != nil {
		return nil
	}
	names, _ := wasm.FuncNames(module.Code) // it was checked when it was deployed
	for i, name := range names {
		names[i] = strings.Clone(name[:min(len(name), maxFuncNameBytes)])
	}
	if c.count += len(names); c.byModule == nil || c.count > maxCachedNames {
		c.byModule, c.count = map[string][]string{}, len(names)
	}
	c.byModule[string(hash)] = names
	return names
}
