// Package grid holds the words that every part of Meridian shares: the names of groups, replicas,
// services and moves, the messages between them, and the limits that all of them keep.
package grid

import (
	"fmt"
	"strconv"
	"time"
)

// A GroupID names a replicated group. Those that run services are numbered from 0.
type GroupID uint16

const (
	// MaxGroups bounds the numbers of the groups that run services.
	MaxGroups = 1024
	// Registry is the group that decides where each service runs.
	Registry GroupID = MaxGroups
	// Gateways is not replicated, but its members are named as a group's are.
	Gateways GroupID = MaxGroups + 1
)

func (g GroupID) String() string {
	switch g {
	case Registry:
		return "registry"
	case Gateways:
		return "gateway"
	}
	return strconv.Itoa(int(g))
}

// ParseGroup is the inverse of GroupID.String.
func ParseGroup(s string) (GroupID, error) {
	switch s {
	case "registry":
		return Registry, nil
	case "gateway":
		return Gateways, nil
	}
	n, err := strconv.Atoi(s)
	if err != nil || n < 0 || n >= MaxGroups {
		return 0, fmt.Errorf("%q is not a group: give a number below %d, or registry", s, MaxGroups)
	}
	return GroupID(n), nil
}

// A NodeID names one process: a replica or a gateway. Indices count from 0.
type NodeID struct {
	Group GroupID
	Index uint16
}

func (n NodeID) String() string { return fmt.Sprintf("%v/%d", n.Group, n.Index) }

// A ServiceID stands for an address inside the grid. The registry hands them out densely from 1, and
// never twice.
type ServiceID uint32

// Outside is the callee of every request to a web server.
const Outside ServiceID = 0

// An Epoch counts a service's owners, from 1. Only a committed move raises it.
type Epoch uint32

// A MoveID names one attempt to move one service. The registry hands them out from 1.
type MoveID uint64

// A Route is a row of the registry's table: who owns a service, as of which epoch.
type Route struct {
	Owner GroupID
	Epoch Epoch
}

// Time is in nanoseconds: since 1970 if it is a wall time, and since an arbitrary moment if it is a group's
// or a service's steady time. No promise depends on a wall time being right.
type Time int64

// Never is later than every Time.
const Never Time = 1<<63 - 1

// MaxSpan is a duration that is as good as for ever, and can still be added to a Time without overflow.
const MaxSpan = 100 * 365 * 24 * time.Hour

// Add returns t+d.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns t-u.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

// Relief is what moving a service is worth for each byte that has to be copied. The load is the share of a core
// that it uses. Even an idle service counts for a little, so that among such the smallest comes first.
func Relief(load float64, bytes int64) float64 {
	const idleLoad = 0.001
	return (load + idleLoad) / float64(bytes+1)
}

// Sizes says how many replicas a group has, as far as a node knows. A group's size never changes. But for a group that was added
// after the node was provisioned, the answer may be too low until the registry has been heard, though never below 1. So it says whom
// to ask, and no promise may rest on a majority of it. It may be called from any goroutine.
type Sizes func(GroupID) int

// AllOf returns the Sizes of a grid in which every group has n replicas.
func AllOf(n int) Sizes { return func(GroupID) int { return n } }

// Majority is the size of a quorum in a group of n replicas.
func Majority(n int) int { return n/2 + 1 }

// Minority is the most replicas that a group of n can do without.
func Minority(n int) int { return n - Majority(n) }

// Limits that clients and gateways have to know.
const (
	MaxReplicas     = 9        // in one group
	MaxGateways     = 1024     // at a time
	MaxMetered      = 32       // services and classes with metrics for each method
	MaxAddressBytes = 128      // of a service's address
	MaxMethodBytes  = 128      // of a method's name
	MaxBodyBytes    = 1 << 20  // of a call or a reply
	MaxFrameBytes   = 40 << 20 // between two nodes: room for a module behind a full batch

	// OutcomeTTL is the least time for which a service keeps the outcome of a client's call, and how old a call's stamp
	// may be for the call to run.
	OutcomeTTL = 5 * time.Minute
	// SessionTTL is the least time for which a service remembers a session that has sent it nothing.
	SessionTTL = 10 * time.Minute
	// MaxStampLead is how far in the future a client's stamp may lie.
	MaxStampLead = time.Minute
	// MaxGapWait is how long a client's call waits for a lower number that has not come.
	MaxGapWait = 5 * time.Second
	// OverdueReply is the age from which a deferred reply with no timeout is reported. It stays open.
	OverdueReply = 2 * time.Minute
	// MaxReplyTimeout is how far ahead a service may set a deferred reply's own timeout.
	MaxReplyTimeout = time.Hour
)
