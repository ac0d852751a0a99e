package readonly

import (
	"meridian/internal/protocol/events"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/instances"
	"meridian/internal/statemachine/host/topics"
)

// RunsCode reports whether a query needs its service's module. A gateway's read of a topic does not.
func RunsCode(q *grid.Query) bool { return string(q.Method) != events.Method }

// The prices of such a read, in fuel.
const (
	priceRead     = 5 * sandbox.FuelPerMicrosecond
	priceReadByte = 10
	priceEvent    = sandbox.FuelPerMicrosecond / 20
)

// readEvents needs no migration of an instance, since none can change its events.
func (r *Runner) readEvents(q Run) (fuel int64, err error) {
	s, page := q.Subject, events.Page{NotYet: true}
	request, err := events.DecodeRequest(q.Body)
	if err == nil {
		err = grid.CheckTopic(request.Topic)
	}
	switch {
	case err != nil:
	case s.Deleted:
		err = s.Refusal
	case s.Refusal != nil:
	case !s.Partition:
		page, err = r.topic.Read(q.Data, request, topics.Lives{Origin: s.Origin}, q.ReadBytes)
	case grid.CheckKey(q.Instance) != nil:
		err = instances.ErrNoInstance
	default:
		lives := topics.Lives{Origin: s.Origin, Destroyed: instances.Destroyed(q.Data, string(q.Instance))}
		if _, err = r.instance.Open(q.Data, string(q.Instance)); err == nil || err == instances.ErrUnmigrated {
			page, err = r.topic.Read(&r.instance, request, lives, q.ReadBytes)
		}
	}
	page.Index = s.Index
	r.host.reply = page.Append(r.host.reply[:0])
	return priceRead + priceEvent*int64(len(page.Events)) + priceReadByte*int64(len(r.host.reply)), err
}
