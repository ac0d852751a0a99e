# S962: the lead went round while another group's answers were only late

**Found by** whoever ran the full grid: 91 hand-overs in one run ([S630](S630-a-hand-over-swamped-its-leader.md)).

**How it showed.** In the simulation, frames between two groups' leaders take 2 s, as behind a backlog. The groups changed leaders 18 times in 30 s.

**The cause.** A leader gives way if a follower is answered by another group, and it is not within 600 ms. But its own questions wait behind its slices, and a follower's don't. Each new leader sent all slices again, and so was late in its turn.

**The fix** (`replica/reach.go`). A replica notes when its link to a group has been shown to work: it got through as a follower, or an answer came after all. If a doubt arises within 4 s of that, it waits 16 times as long.

That first fix failed for other seeds, as a model that changed the registry found. Late answers can follow each other so closely that no doubt arises for 4 s, and the next gap of a second then moved the lead.
So a leader also times one slice after another, and the note lasts for as long as those take over 600 ms too long. The test now runs 12 seeds.

To go by the count of recent leaders, as slow leaders do, was not built. Any two elections would then delay the way round a real cut.

**What it costs.** A link that is really cut in those 4 s is got round in about 10 s, and not in 3. The first leader still gives way, since it can't tell lateness from a cut.

**The test.** `TestTheLeadDoesNotGoRoundWhileAnotherGroupsAnswersAreOnlyLate` (`sim`). The full grid was not run again.
