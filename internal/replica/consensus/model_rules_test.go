package consensus

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"meridian/internal/protocol/grid"
)

type enoughRule func(q quorum, replicas, oldDisks int, waited bool) bool

// rules are the decisions that the model takes from the real code, unless a test has replaced one.
type rules struct {
	add                        func(quorum, lifeStatus) quorum
	enoughVotes, enoughHolders enoughRule
	accepts                    func(s lifeStatus, kind pb.MessageType, toLife uint64) bool
	precedes                   func(s, known lifeStatus) bool
	holds                      func(p *peer, fence, match uint64) bool
	admissible                 func(p *peer, proven, match uint64) bool
	commitsWith                func(*trust, lifeStatus) bool

	// The real code has these rules in the order of its statements, so the model restates them.
	// election_test.go holds a real node to the first two.
	repeatsVotes      bool // a voter grants its vote again to the replica that already has it
	misaddressesVotes bool // a vote goes to the candidate's newest life, and not to the one that asked
	anyFence          bool // a fence may be older than the life that it admits
	forgetsEmptyDisk  bool // a disk that was empty looks like any other, after one more restart
	remembersAnyLife  bool // a replica that is opened again is steady, though its last life was not
	resumesAnyLog     bool // the same, though its log has been rolled back meanwhile

	readsFromAnyLife     bool // a gateway takes a read index from replicas that are recovering too
	dropsMemory          bool // the next build is not handed what its process remembers
	vouchesForLaterLives bool // an operator's word holds for whatever disk the replica starts on next
	trustsFoundedDisk    bool // one that is only founded counts as restarted, though the group has had a leader

	countsTheUnseated    bool // an original counts though its copy has the seat
	fencesTheUnseated    bool // a copy is given a fence before the seat
	answersHideSeats     bool // only requests carry the roster
	renewsNoSeat         bool // a leader that relies on restarted replicas leaves the others' seats as they are
	forgetsRoster        bool // a replica that is opened again remembers its log, but not the roster
	readsFromTheUnseated bool // a gateway doesn't read the rosters
}

func realRules() rules {
	return rules{
		add:         func(q quorum, s lifeStatus) quorum { q.add(s); return q },
		enoughVotes: quorum.enough, enoughHolders: quorum.enough,
		accepts: lifeStatus.accepts, precedes: lifeStatus.precedes,
		holds: (*peer).holds, admissible: (*peer).admissible, commitsWith: (*trust).commitsWith,
	}
}

func (r *rules) setEnough(rule enoughRule) { r.enoughVotes, r.enoughHolders = rule, rule }

// orAlso returns the real rule for enough, widened.
func orAlso(wider func(q quorum, replicas, majority, oldDisks int, waited bool) bool) enoughRule {
	return func(q quorum, replicas, oldDisks int, waited bool) bool {
		return q.enough(replicas, oldDisks, waited) || wider(q, replicas, grid.Majority(replicas), oldDisks, waited)
	}
}

var anyMajorityOfDisks = orAlso(func(q quorum, _, majority, _ int, _ bool) bool { return q.counted+q.restarted >= majority })

// A mutant is the real rules less one clause, with bounds within which the model must find the harm.
type mutant struct {
	name   string
	bounds bounds
	change func(*rules)
}

// pastBugs are rules that the code once had. journal/bugs.md has each one.
var pastBugs = []mutant{
	{"no power cut is needed, in a group of 5", of(5, budget{campaigns: 1, badDisks: 2}), needsNoPowerCut},
	{"no power cut is needed, in a group of 7", of(7, budget{campaigns: 1, badDisks: 2}), needsNoPowerCut},
	{"a rebuild counts as a restart, in a group of 5", of(5, budget{campaigns: 1, badDisks: 2, rebuilds: 1}), ignoresSteady},
	{"what a life said while recovering counts once it is admitted", of(5, budget{campaigns: 1, appends: 1, badDisks: 1}), func(r *rules) {
		r.precedes = func(_, _ lifeStatus) bool { return false }
	}},
	{"a rewound disk makes up the majority beside a late mount", of(3, budget{campaigns: 1, badDisks: 2}).knowingAges(), func(r *rules) {
		r.setEnough(orAlso(func(q quorum, replicas, _, _ int, _ bool) bool {
			disks := q.counted + q.restarted
			return disks-q.astray >= grid.Majority(replicas) && disks > q.old && disks == replicas
		}))
	}},
	{"a vote goes to a later life than the one that asked", of(5, budget{campaigns: 2, badDisks: 1}), func(r *rules) { r.misaddressesVotes = true }},
	{"a restart forgets that the disk was empty", of(5, budget{campaigns: 1, badDisks: 2, powerCuts: 1}), func(r *rules) {
		r.forgetsEmptyDisk = true
	}},
	{"an operator's word holds for a later life", of(3, budget{campaigns: 1, badDisks: 1, restarts: 1, words: 1}), func(r *rules) {
		r.vouchesForLaterLives = true
	}},
	{"an operator's word holds for other replicas", of(3, budget{campaigns: 1, badDisks: 1, restarts: 1, words: 1}), func(r *rules) {
		r.setEnough(orAlso(func(q quorum, _, majority, _ int, _ bool) bool {
			return q.vouched > 0 && q.counted+q.restarted >= majority
		}))
	}},
	{"both copies of a folder count", of(3, budget{campaigns: 1, appends: 2, copies: 1}), func(r *rules) { r.countsTheUnseated = true }},
	{"a disk that is founded again has its data", of(3, budget{campaigns: 1, foundings: 2}), func(r *rules) { r.trustsFoundedDisk = true }},
}

// needsNoPowerCut relies on old disks being few, though a majority may be up and only out of touch.
func needsNoPowerCut(r *rules) {
	r.setEnough(orAlso(func(q quorum, _, majority, oldDisks int, waited bool) bool {
		return waited && q.counted+q.restarted >= majority+oldDisks
	}))
}

// ignoresSteady takes a replica that only lacks a state for one that has restarted.
func ignoresSteady(r *rules) {
	r.add = func(q quorum, s lifeStatus) quorum { s.steady = false; q.add(s); return q }
}

// deepBugs are more of those, which take millions of states to find.
var deepBugs = []mutant{
	{"a rebuild counts as a restart, in a group of 7", of(7, budget{campaigns: 1, badDisks: 3, rebuilds: 1}), ignoresSteady},
	{"a recovering life votes on a request that is older than it", of(5, budget{campaigns: 2, restarts: 1, badDisks: 2}), func(r *rules) {
		r.accepts = func(lifeStatus, pb.MessageType, uint64) bool { return true }
	}},
	{"a recovering life holds a fence that is older than it", of(5, budget{campaigns: 1, appends: 1, restarts: 1, badDisks: 2}), func(r *rules) {
		r.holds = func(_ *peer, fence, match uint64) bool { return match >= fence }
	}},
}

// missingClauses leave out each of the other clauses in turn. journal/consensus-model.md lists those that
// are not needed for these two invariants, and says what they are for.
var missingClauses = []mutant{
	{"one short of a majority counts", of(3, budget{campaigns: 1, badDisks: 1}), func(r *rules) {
		r.setEnough(orAlso(func(q quorum, _, majority, _ int, _ bool) bool { return q.counted == majority-1 }))
	}},
	{"a majority of disks elects", of(3, budget{campaigns: 1, badDisks: 1}), func(r *rules) { r.enoughVotes = anyMajorityOfDisks }},
	{"a majority of disks proves a fence", of(3, budget{campaigns: 1, appends: 1, badDisks: 1}), func(r *rules) { r.enoughHolders = anyMajorityOfDisks }},
	{"all but one are as good as every replica", of(3, budget{campaigns: 1, badDisks: 1}), func(r *rules) {
		r.setEnough(orAlso(func(q quorum, replicas, majority, _ int, _ bool) bool {
			return q.counted+q.restarted >= majority && q.counted+q.restarted+q.blank == replicas-1
		}))
	}},
	{"every replica is enough, though most are blank", of(3, budget{campaigns: 1, badDisks: 2}), func(r *rules) {
		r.setEnough(orAlso(func(q quorum, replicas, _, _ int, _ bool) bool { return q.counted+q.restarted+q.blank == replicas }))
	}},
	{"a power cut needs no disk to spare", of(5, budget{campaigns: 1, badDisks: 1, powerCuts: 1}), func(r *rules) {
		r.setEnough(func(q quorum, replicas, _ int, waited bool) bool { return q.enough(replicas, 0, waited) })
	}},
	{"a power cut needs no wait", of(5, budget{campaigns: 1, badDisks: 2, powerCuts: 1}).whenAllReturn(), func(r *rules) {
		r.setEnough(func(q quorum, replicas, oldDisks int, _ bool) bool { return q.enough(replicas, oldDisks, true) })
	}},
	{"a blank disk is as good as any", of(5, budget{campaigns: 1, badDisks: 2, powerCuts: 1}), func(r *rules) {
		r.add = func(q quorum, s lifeStatus) quorum { s.blank = false; q.add(s); return q }
	}},
	{"all are enough with one current disk, though the rest are astray", of(3, budget{campaigns: 1, badDisks: 2}).knowingAges(), func(r *rules) {
		r.add = func(q quorum, s lifeStatus) quorum { q.add(s); q.astray = 0; return q }
	}},
	{"an empty mount point is like any empty disk", of(3, budget{campaigns: 1, badDisks: 2}).knowingAges(), func(r *rules) {
		r.add = func(q quorum, s lifeStatus) quorum {
			if s.blank {
				s.age = ageUnknown
			}
			q.add(s)
			return q
		}
	}},
	{"a power cut allows for any number of disks that are known to be old", of(5, budget{campaigns: 1, badDisks: 2, powerCuts: 1}).knowingAges(), func(r *rules) {
		r.add = func(q quorum, s lifeStatus) quorum { q.add(s); q.old = 0; return q }
	}},
	{"a vote is repeated", of(3, budget{campaigns: 2, badDisks: 1}), func(r *rules) { r.repeatsVotes = true }},
	{"a recovering peer is not a learner", of(3, budget{campaigns: 1, appends: 1, badDisks: 1}), func(r *rules) {
		r.commitsWith = func(t *trust, _ lifeStatus) bool { return t.commitsWith(standings[counted]) }
	}},
	{"a recovering leader commits before its fence is proven", of(5, budget{campaigns: 2, badDisks: 1}), func(r *rules) {
		r.commitsWith = func(_ *trust, s lifeStatus) bool { return new(trust).commitsWith(s) }
	}},
	{"a recovering holder need not have the fence", of(3, budget{campaigns: 2, appends: 1, badDisks: 1, powerCuts: 1}), func(r *rules) {
		r.holds = func(p *peer, fence, match uint64) bool {
			return p.holds(fence, match) || p.recovering && p.holds(fence, maxEntries)
		}
	}},
	{"a life is admitted before its fence is proven", of(3, budget{campaigns: 1, appends: 1, badDisks: 1}), func(r *rules) {
		r.admissible = func(p *peer, _, match uint64) bool { return p.admissible(maxEntries, match) }
	}},
	{"a life is admitted without a fence", of(3, budget{campaigns: 1, appends: 1, badDisks: 1}), func(r *rules) {
		r.admissible = func(p *peer, proven, match uint64) bool { return p.fence == 0 || p.admissible(proven, match) }
	}},
	{"what a life said before it was steady counts once it is", of(5, budget{campaigns: 2, badDisks: 1}), func(r *rules) {
		r.precedes = func(s, known lifeStatus) bool { return s.precedes(known) && !known.recovering }
	}},
	{"a life that wasn't steady is remembered", of(3, budget{campaigns: 1, badDisks: 1, reopens: 1}), func(r *rules) { r.remembersAnyLife = true }},
	{"the next build trusts a life that wasn't steady", of(3, budget{campaigns: 1, badDisks: 1, switches: 1}), func(r *rules) { r.remembersAnyLife = true }},
	{"the memory is handed over on the disk, and rolls back with it", of(3, budget{campaigns: 1, switches: 1}), func(r *rules) { r.resumesAnyLog = true }},
	{"a log is remembered though it is old", of(3, budget{campaigns: 1, reopens: 1}), func(r *rules) { r.resumesAnyLog = true }},
	{"a life is admitted by a fence that is older than it", of(3, budget{campaigns: 1, appends: 1, badDisks: 1}), func(r *rules) { r.anyFence = true }},
	{"a copy is admitted without the seat", of(3, budget{campaigns: 1, appends: 2, copies: 1}), func(r *rules) { r.fencesTheUnseated = true }},
	{"answers bring no news of seats", of(3, budget{campaigns: 1, appends: 2, copies: 1}), func(r *rules) { r.answersHideSeats = true }},
	{"the roster is not remembered", of(3, budget{campaigns: 1, appends: 2, copies: 1, reopens: 1}), func(r *rules) { r.forgetsRoster = true }},
}
