package consensus

import (
	"fmt"
	"hash/maphash"
	"math/bits"
)

// This is a model of one group's elections and recovery. This file has its states, model_steps_test.go its
// steps, model_settle_test.go its counting and invariants, model_rules_test.go the rules that it takes from the
// real code, and model_test.go the searches. journal/consensus-model.md says what it leaves out.
//
// The model has no queue of messages. A request for a vote, or to append an entry, stays in flight for ever
// and may reach any replica at any time, any number of times. An answer is recorded at the replica that gave
// it, and outlives that replica's restarts. So messages can be lost, delayed, repeated and reordered without
// limit. There is no time either: each timeout may or may not have passed.
//
// A state never names a replica, except by its position in groupState.replicas. Ignoring that order is therefore
// all that symmetry reduction takes.

const (
	maxReplicas  = 7
	maxEntries   = 10
	maxCampaigns = 6
)

// Entries and campaigns are numbered as they are made. Entry 0 is the founding base, which every log holds.
// Campaign 0 is none.
type (
	entryID    uint8
	campaignID uint8
)

type term uint16

// A set holds entries and campaigns.
type set uint16

func (e entryID) bit() set    { return 1 << e }
func (c campaignID) bit() set { return 1 << (maxEntries + c) }

const allEntries set = 1<<maxEntries - 1

// first and last return the oldest and the newest entry of a set, or 0. The model passes them to the real rules
// as log indices, which is sound because one leader's entries are numbered in the order of its log.
func (s set) first() uint64 { return uint64(bits.TrailingZeros16(uint16(s&allEntries)) % 16) }
func (s set) last() uint64  { return uint64(max(bits.Len16(uint16(s&allEntries))-1, 0)) }

// A class is one of the standings that a replica can have.
type class uint8

const (
	counted class = iota
	rebuilding
	restarted
	vouched
	blank
	rewound
	astray
	blankAstray
	classes
)

var classNames = [classes]string{"counted", "rebuilding", "restarted", "vouched for", "blank", "rewound", "astray", "blank and astray"}

// The model has no use for the names of lives, except to tell the real rules whether two are the same.
const presentLife, otherLife = 1, 2

var standings = [classes]lifeStatus{
	counted:     {life: presentLife, steady: true},
	rebuilding:  {life: presentLife, recovering: true, steady: true},
	restarted:   {life: presentLife, recovering: true},
	vouched:     {life: presentLife, recovering: true, vouched: true},
	blank:       {life: presentLife, recovering: true, blank: true},
	rewound:     {life: presentLife, recovering: true, age: ageRewound},
	astray:      {life: presentLife, recovering: true, age: ageAstray},
	blankAstray: {life: presentLife, recovering: true, blank: true, age: ageAstray},
}

// A fault is how a life began.
type fault uint8

const (
	noFault fault = iota
	lostState
	reopened
	currentDisk
	oldDisk
	emptyDisk
	rewoundDisk     // an old disk that is known to be
	astrayDisk      // the same, and the later one is elsewhere
	emptyMountPoint // an empty disk, and the later one is elsewhere
	foundedAgain    // a new group's disk, in place of one that was lost
)

type groupState struct {
	replicas [maxReplicas]modelReplica
	shared
}

type modelReplica struct {
	// On its disk:
	term term
	vote campaignID // in that term
	log  entryID    // the last entry, which determines all before it

	// In its memory:
	class      class
	runs       campaignID // as candidate or leader
	admissible bool       // a leader has said so, and the replica may act on that at any time
	seat       seat

	// What only the model knows:
	fault     fault        // kept until the life is admitted, and for longer only if a goal asks about it
	answers   [classes]set // the votes and acknowledgements of all its lives, by its status at the time
	early     set          // the answers that this life has given while recovering
	newer     set          // what has been made since this life began, while it is recovering
	launched  set          // its own campaigns, in any life
	answersAt [seats]set   // its answers again, by the seat that it knew of
	role      role
}

// shared is the part of a state that belongs to no replica.
type shared struct {
	entries   [maxEntries]entry
	campaigns [maxCampaigns]campaign
	made      set        // the entries and campaigns that exist
	proven    set        // the entries that enough replicas have held, as fences
	committed set        // in their own term; all that is before one in its log goes with it
	telling   [seats]set // the entries and campaigns, by the seat that their makers knew of
	left      budget
	finding   finding
	wonBy     reason // why the latest election was won; kept only if a goal asks about it
}

// The entries form a tree, since two logs that share an entry share all before it. That holds as long as no
// term has two leaders, and the search stops if one has.
type entry struct {
	term term
	log  set // this entry and all before it
}

// A campaign is one replica's attempt to win a term, and then its time as leader.
type campaign struct {
	term    term
	entries set     // those that it has appended, so none until it has won
	log     entryID // the candidate's when it asked for votes
	fence   entryID // its first entry, if it was recovering when it won
}

// A budget bounds a search by how many times each thing may still happen.
type budget struct {
	campaigns uint8
	appends   uint8 // beyond each leader's first entry
	restarts  uint8 // of one replica, with its disk as it was
	badDisks  uint8 // restarts with an old, empty or damaged disk
	powerCuts uint8 // restarts of every replica
	rebuilds  uint8 // losses of a state, by a replica that stays up
	reopens   uint8 // of one replica, by a process that remembers its log
	copies    uint8 // of one replica's folder, which runs beside the original: 0 or 1
	foundings uint8 // of a disk that was lost
	switches  uint8 // of builds, in which every replica is opened again by a program that is handed its memory
	words     uint8 // of an operator, each for one life whose disk is current
}

type finding uint8

const (
	noFinding finding = iota
	twoLeaders
	entryLost
	staleRead
	goalReached
)

func (f finding) String() string {
	return [...]string{"", "two leaders were elected in one term", "the leader of a later term lacks a committed entry", "a majority gives a read index below a committed entry", "the goal is reached"}[f]
}

// A reason is one of the four kinds of enough.
type reason uint8

const (
	byMajority reason = iota + 1
	byEveryone
	byPowerCut
	byWord
)

var hashSeed = maphash.MakeSeed()

// Key adds up the replicas' hashes, so it doesn't depend on their order.
func (m *groupModel) Key(w *groupState) uint64 {
	key := maphash.Comparable(hashSeed, w.shared)
	for i := range m.processes() {
		key += maphash.Comparable(hashSeed, w.replicas[i])
	}
	return key
}

func (m *groupModel) Finding(w *groupState) string { return w.finding.String() }

// upToDate is Raft's comparison of two logs.
func (w *groupState) upToDate(candidate, voter entryID) bool {
	c, v := w.entries[candidate], w.entries[voter]
	return c.term > v.term || c.term == v.term && candidate >= voter
}

type action uint8

const (
	campaigns action = iota
	votes
	appends
	takes
	becomesSteady
	isAdmitted
	isVouchedFor
	fails
	losesPower
	switches
	isCopied
	seatsCopy
)

// A step is what one replica does. Its words are worked out only if it is part of a trace.
type step struct {
	action   action
	replica  int
	campaign campaignID
	entry    entryID
	fault    fault
	from, to *groupState
}

func (s step) String() string {
	r := s.to.replicas[s.replica]
	text := fmt.Sprintf("%c (%s) ", 'A'+s.replica, classNames[s.from.replicas[s.replica].class])
	switch s.action {
	case campaigns:
		text += fmt.Sprintf("campaigns in term %d, with a log up to %v", r.term, s.entry)
	case votes:
		text += fmt.Sprintf("votes for %s in term %d", s.to.owner(s.campaign), r.term)
	case appends:
		text += fmt.Sprint("appends ", s.entry)
	case takes:
		text += fmt.Sprintf("takes the log of %s in term %d, up to %v", s.to.owner(s.campaign), r.term, s.entry)
	case becomesSteady:
		text += "becomes steady"
	case isAdmitted:
		text += "is admitted"
	case isVouchedFor:
		text += "is vouched for"
	case fails:
		text += [...]string{
			lostState: "loses its state", reopened: "is opened again", currentDisk: "restarts",
			oldDisk: "restarts with an old disk", emptyDisk: "restarts with an empty or damaged disk",
			rewoundDisk: "restarts with a disk that it knows to be old", astrayDisk: "restarts without its mount",
			emptyMountPoint: "restarts on an empty mount point", foundedAgain: "is founded again",
		}[s.fault]
	case isCopied:
		text += "goes on as the last replica, and an old copy of it starts"
	case seatsCopy:
		text += "gives the copy its seat"
	case switches:
		text = "every replica starts the next build"
	case losesPower:
		text = "the power is cut, and every replica restarts"
	}
	for id, c := range s.to.campaigns {
		if c.entries != 0 && s.from.campaigns[id].entries == 0 {
			text += fmt.Sprintf("; %s wins term %d, and appends %v", s.to.owner(campaignID(id)), c.term, entryID(c.entries.first()))
		}
	}
	if fresh := s.to.committed &^ s.from.committed; fresh != 0 {
		text += fmt.Sprintf("; %v is committed", entryID(fresh.last()))
	}
	return text
}

func (e entryID) String() string {
	if e == 0 {
		return "the base"
	}
	return fmt.Sprintf("e%d", uint8(e))
}

func (w *groupState) owner(c campaignID) string {
	for i, r := range w.replicas {
		if r.runs == c {
			return string(rune('A' + i))
		}
	}
	return "a former leader"
}
